# `NO_PROXY=*.store.test` bypassed nothing

- **Found by:** a script that watches the proxy's socket.
- **Symptom:** both clients sent requests for `a1.store.test` to the proxy.
- **Cause:** they followed curl, whose manual makes only a lone `*` a wildcard, and matches every other name as a domain.
- **Fix:** a leading `*.` is dropped. No host name contains an asterisk, so every entry that curl matches keeps its meaning.
- **Cost:** `*.store.test` also matches `store.test` itself, as `.store.test` does.
- **Test:** `test_wildcard_excludes_a_domain` in `python/tests/test_proxy.py`.
