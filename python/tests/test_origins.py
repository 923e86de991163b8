"""Origins, and the file ids that follow from them."""

from random import Random

import pytest

from deltastore import ChangeEntry, Client, InvalidRequestError


@pytest.mark.parametrize("content", [None, b"edited", Random(1).randbytes(5 << 20)], ids=bool)
def test_file_keeps_its_id_at_every_site(client, cluster, token, depot, content):
    old, new, other = (f"{depot}/{name}" for name in ("old", "new", "other"))
    root = client.save_file(old, b"1", parents=[], origin="new", attributes={"k": "v"})
    edit = client.save_file(old, b"2", parents=[root], origin="edit")
    source = {"source": content, "copied_from": edit} if content else {"source": edit}
    renamed, replacement, copy = client.save_change(
        [
            ChangeEntry(new, parents=[], origin="rename", **source),
            ChangeEntry(old, b"3", [edit], origin="new"),
            ChangeEntry(other, edit, [], origin="copy"),
        ]
    )
    assert (client.read_bytes(new), renamed.attributes) == (content or b"2", {"k": "v"})
    deletion = client.delete_file(new, parents=[renamed])
    [restored] = client.save_change([ChangeEntry(new, root, [deletion], origin="restore")])
    [merged] = client.save_change([ChangeEntry(f"{depot}-next/new", restored, [], origin="merge")])
    file = [root, edit, renamed, deletion, restored, merged]
    assert [version.origin for version in file] == [
        "new",
        "edit",
        "rename",
        None,
        "restore",
        "merge",
    ]
    assert {version.file_id for version in file} == {root.id}
    assert [replacement.file_id, copy.file_id] == [replacement.id, copy.id]
    for node in cluster.nodes:
        site = Client(node.client.url, token)
        for version in (*file, replacement, copy):
            assert site.get_version(version.path, version.id) == version
    expected = {(v.id, v.file_id, v.origin) for v in (renamed, replacement, copy)}
    tree = [file.heads[0] for file in client.get_tree(f"{depot}/", 3)]
    for versions in (tree, client.get_change_versions(f"{depot}/", 3)):
        assert {(v.id, v.file_id, v.origin) for v in versions} == expected


def test_rename_without_an_origin_keeps_the_id_and_a_copy_does_not(client, depot):
    root = client.save_file(f"{depot}/a", b"1", parents=[])
    [copy] = client.save_change([ChangeEntry(f"{depot}/b", root, [])])
    entries = [ChangeEntry(root.path, None, [root]), ChangeEntry(f"{depot}/c", root, [])]
    _, renamed = client.save_change(entries)
    assert (copy.file_id, renamed.file_id, renamed.origin) == (copy.id, root.id, None)


def test_invalid_origin_stores_nothing(client, depot):
    a, b = (client.save_file(f"{depot}/{name}", b"1", parents=[]) for name in "ab")
    deletion = client.delete_file(b.path, parents=[b])
    for entry, message in [
        (ChangeEntry(f"{depot}/c", a, [], origin="rename"), "to leave path"),
        (ChangeEntry(f"{depot}/c", b"2", [], origin="edit"), "needs a parent"),
        (ChangeEntry(f"{depot}/c", b"2", [], origin="move"), "unknown variant"),
        (ChangeEntry(b.path, b"2", [deletion], origin="edit"), "only deletions"),
        (ChangeEntry(b.path, a, [deletion], origin="restore"), "of another file"),
        (ChangeEntry(a.path, None, [a], origin="edit"), "deletion"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            client.save_change([entry])
    with pytest.raises(InvalidRequestError, match="needs a copy source"):
        client.save_file(a.path, b"2", parents=[a], origin="copy")
    assert len(client.list_changes(f"{depot}/")) == 3


def test_renamed_link_stays_a_link_unless_it_gets_new_content(client, depot):
    attributes = {"symbolic_link": "true"}
    link = client.save_file(f"{depot}/link", b"target", parents=[], attributes=attributes)
    edited, renamed, _ = client.save_change(
        [
            ChangeEntry(f"{depot}/a", b"content", [], copied_from=link, origin="copy"),
            ChangeEntry(f"{depot}/b", link, [], origin="rename"),
            ChangeEntry(link.path, None, [link]),
        ]
    )
    assert (edited.attributes, renamed.attributes) == ({}, attributes)
