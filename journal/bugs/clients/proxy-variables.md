# The command line misread proxy variables

A model tester found this in 0.3.0. An `@` in the credentials of `HTTPS_PROXY` cut them short, and entries of `NO_PROXY` that spaces separate were ignored. Python read both correctly.

- **Cause.** The library splits at the first `@`, and only at commas.
- **Fix.** Both values are normalized first.
- **Cost.** None.
- **Tests.** `test_credentials_may_have_an_unescaped_at_sign`, `test_proxy_is_used_unless_the_host_is_excluded`.
