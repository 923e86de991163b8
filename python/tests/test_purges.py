"""Purges through the Python client."""

import pytest

from deltastore import Client, PurgedError


def test_purge_erases_shared_contents_and_keeps_the_history(cluster):
    client = Client(cluster.nodes[0].client.url, cluster.nodes[0].client.token)
    leak = client.save_file("game/key.pem", b"secret", parents=[])
    fixed = client.save_file("game/key.pem", b"public", parents=[leak])
    reverted = client.save_file("game/key.pem", b"secret", parents=[fixed])
    separate = client.save_file("tools/key.pem", b"secret", parents=[])

    preview = client.preview_purge("game/key.pem", [leak])
    assert {version.id for version in preview.versions} == {leak.id, reverted.id}
    assert preview.other_copies == (separate,)
    assert client.read_bytes("game/key.pem", leak) == b"secret"

    purge = client.purge_versions("game/key.pem", [leak.id], reason="leaked")
    assert (purge.path, purge.reason, purge.hashes) == ("game/key.pem", "leaked", (leak.hash,))
    assert client.list_purges() == [purge]
    assert [version.purged for version in client.get_log("game/key.pem")] == [True, False, True]
    with pytest.raises(PurgedError, match=reverted.id):
        client.read_bytes("game/key.pem")
    with pytest.raises(PurgedError):
        client.save_file("game/key.pem", b"secret", parents=[reverted])
    assert client.read_bytes("game/key.pem", fixed) == b"public"


def test_preview_keeps_the_missing_sites_of_its_first_page(monkeypatch):
    client, page = Client("https://a1.test", "token"), {"versions": [], "other_copies": []}
    pages = [page | {"next_cursor": "1", "missing_sites": ["b", "c"]}, page | {"next_cursor": None}]
    monkeypatch.setattr(client, "_send_json", lambda *_: pages.pop(0))
    assert client.preview_purge("game/key.pem", ["0" * 32]).missing_sites == ("b", "c")
