"""Atomic changes, their numbers, locks, and the credentials of `deltastore login`."""

import subprocess
from random import Random

import pytest
from cluster import find_binary

from deltastore import (
    ChangeEntry,
    Client,
    ForbiddenError,
    InvalidRequestError,
    LockedError,
    NotFoundError,
    TransportError,
    UnknownParentError,
)


def test_change_is_atomic_and_numbered(client, depot, tmp_path):
    prefix, large = f"{depot}/", Random(1).randbytes(5 << 20)
    old = client.save_file(f"{prefix}old", b"old", parents=[])
    (tmp_path / "large").write_bytes(large)
    entries = [
        ChangeEntry(f"{prefix}z", b"z", []),
        ChangeEntry(old.path, None, [old]),
        ChangeEntry(f"{prefix}large", tmp_path / "large", []),
        ChangeEntry(f"{prefix}a", b"", []),
    ]
    with pytest.raises(UnknownParentError):
        client.save_change([*entries, ChangeEntry(f"{prefix}bad", b"x", [old])])
    assert [file.path for file in client.list_files(prefix)] == [old.path]

    versions = client.save_change(entries, message="second")
    contents = [client.read_bytes(v.path, v) for v in versions if not v.deleted]
    assert contents == [b"", large, b"z"]
    second, first = client.list_changes(prefix)
    assert (first.id, second.id, second.number) == (old.change, versions[0].change, 2)
    assert client.list_changes(prefix, since=first.time, limit=1) == [second]
    assert next(client.follow_changes(prefix, after=1)) == second
    shown = client.get_change_versions(prefix, 2)
    assert {(v.id, v.message) for v in shown} == {(v.id, "second") for v in versions}
    assert [file.heads[0].id for file in client.get_tree(prefix, 1)] == [old.id]


def test_next_lock_holder_gets_the_previous_save(client, cluster, token, depot):
    path, other_site = f"{depot}/level", Client(cluster.nodes[2].client.url, token)
    grant = client.lock_files(path, workspace="first")
    with pytest.raises(LockedError) as refusal:
        other_site.lock_files(path, workspace="second")
    assert [lock.workspace for lock in refusal.value.locks] == ["first"]
    assert client.list_locks(f"{depot}/") == list(refusal.value.locks)
    saved = client.save_file(path, b"1", parents=[])
    client.unlock_files(grant, saved=saved)
    other_site.lock_files(path, workspace="second")
    assert other_site.get_version(path).id == saved.id


def test_lock_refuses_only_new_unforced_saves_of_other_users(client, url, depot):
    path = f"{depot}/level"
    token = client._send_json("POST", "/v1/tokens", {"user": "bob", "write": [depot]})["token"]
    bob = Client(url, token)
    first = bob.save_file(path, b"1", parents=[], idempotency_key="first")
    grant = client.lock_files(path, workspace="desk")
    entries = [ChangeEntry(f"{depot}/free", b"2", []), ChangeEntry(path.upper(), b"2", [first])]
    for save in (
        lambda: bob.save_file(path, b"2", parents=[first]),
        lambda: bob.delete_file(path, parents=[first]),
        lambda: bob.save_change(entries),
    ):
        with pytest.raises(LockedError, match="locked by admin in desk") as refusal:
            save()
        assert [lock.path for lock in refusal.value.locks] == [path]
    assert [file.heads[0].id for file in bob.list_files(f"{depot}/")] == [first.id]
    assert bob.save_file(path, b"1", parents=[], idempotency_key="first").id == first.id
    assert bob.save_file(path, b"1", parents=[], idempotency_key="first", force=True) == first
    client.save_file(path, b"3", parents=[first], force=True)
    forced = bob.save_change(entries, force=True, idempotency_key="forced")
    deletion = bob.delete_file(path, parents=[first], force=True)
    client.unlock_files(grant, saved=None)
    forced += bob.save_change(entries, idempotency_key="forced")
    assert [version.forced for version in (*forced, deletion)] == [True] * 5
    bob.save_file(path, b"4", parents=[first], force=True)
    log, forced_ids = bob.get_log(path), {forced[0].change, deletion.change}
    assert len(log) == 5
    assert {version.change for version in log if version.forced} == forced_ids
    assert {change.id for change in bob.list_changes(f"{depot}/") if change.forced} == forced_ids
    heads = [head for file in bob.get_tree(f"{depot}/", 5) for head in file.heads]
    assert {head.change for head in heads if head.forced} == forced_ids


def test_stored_token_goes_only_to_its_urls(cluster, url, token, depot, tmp_path, monkeypatch):
    monkeypatch.setenv("DELTASTORE_CONFIG_DIR", str(tmp_path))
    for name in ("DELTASTORE_URL", "DELTASTORE_TOKEN"):
        monkeypatch.delenv(name, raising=False)
    subprocess.run([find_binary(), "login", url, "--token", token], check=True)
    assert Client().list_files(f"{depot}/") == Client(url).list_files(f"{depot}/") == []
    with pytest.raises(ValueError, match="deltastore login"):
        Client(cluster.nodes[1].client.url)


def test_partly_hidden_tree_is_refused(client, url, depot):
    prefix, readable = f"{depot}/", f"{depot}/art/"
    client.save_change(ChangeEntry(path, b"1", []) for path in (f"{readable}a", f"{prefix}b"))
    client.create_tag(depot, prefix)
    token = client._send_json("POST", "/v1/tokens", {"user": "ada", "read": [readable]})["token"]
    user = Client(url, token)
    for read_files in (
        lambda scope: user.get_tree(scope, 1),
        lambda scope: user.get_change_versions(scope, 1),
        lambda scope: user.get_tag_entries(depot, scope),
    ):
        assert [file.path for file in read_files(readable)] == [f"{readable}a"]
        with pytest.raises(ForbiddenError):
            read_files(prefix)


def test_prefix_is_a_directory_and_not_the_start_of_a_name(client, depot):
    prefix, path, sibling = f"{depot}/Release-1", f"{depot}/release-1/a", f"{depot}/release-10/a"
    client.save_file(sibling, b"1", parents=[])
    client.save_change(ChangeEntry(name, b"2", []) for name in (path, f"{sibling}2"))
    client.lock_files(path, sibling, workspace="desk")
    assert [change.number for change in client.list_changes(depot)] == [2, 1]
    for scope in (prefix, f"{prefix}/", path):
        assert [change.number for change in client.list_changes(scope)] == [2]
        assert next(client.follow_changes(scope, after=0)).number == 2
        assert [file.path for file in client.list_files(scope)] == [path]
        assert [lock.path for lock in client.list_locks(scope)] == [path]
    client.create_tag(f"{depot}/one", prefix)
    client.create_tag(f"{depot}/all", depot)
    for files in (
        client.get_tree(prefix, 2),
        client.get_change_versions(prefix, 2),
        client.get_tag_entries(f"{depot}/one"),
        client.get_tag_entries(f"{depot}/all", prefix),
    ):
        assert [file.path for file in files] == [path]


def test_edit_keeps_the_attributes_of_its_parent(client, depot):
    path, expected = f"{depot}/cook.sh", {"executable": "true", "shot": "12"}
    version = client.save_file(path, b"1", parents=[], attributes=expected | {"git_commit": "ab"})
    for save_edit in (
        lambda parent: client.save_file(path, b"2", parents=iter([parent])),
        lambda parent: client.save_file(path, b"3", parents=[parent.id]),
        lambda parent: client.save_change([ChangeEntry(path, b"4", [parent.id])])[0],
    ):
        version = save_edit(version)
        assert version.attributes == expected
    assert client.save_file(path, b"5", parents=[version], attributes={}).attributes == {}


@pytest.mark.parametrize("fault", ["lost_reply", "lost_upload"])
def test_staging_of_a_large_file_is_repeated(client, depot, monkeypatch, fault):
    send_request, faults = client._transport.send_for_json, [fault]

    def send_with_fault(method, target, *arguments):
        reply = send_request(method, target, *arguments)
        if faults == ["lost_upload"] and method == "PATCH":
            faults.clear()
            client._transport.send_once("DELETE", target.split("?")[0]).close()
        if faults == ["lost_reply"] and target.startswith("/v1/stage"):
            raise TransportError(faults.pop())
        return reply

    monkeypatch.setattr(client._transport, "send_for_json", send_with_fault)
    [version] = client.save_change([ChangeEntry(f"{depot}/large", bytes(5 << 20), [])])
    assert (version.size, faults) == (5 << 20, [])


def test_prefix_is_a_file_or_a_directory_also_for_a_restricted_token(client, url, depot):
    paths = [f"{depot}/{name}" for name in ("art/a", "art/a2", "artist")]
    client.save_change(ChangeEntry(path, b"1", []) for path in paths)
    number, tag = client.list_changes(depot)[0].number, f"{depot}/art/v1"
    client.create_tag(tag, depot)
    rights = {"user": "bob", "read": [f"{depot}/art/"]}
    reader = Client(url, client._send_json("POST", "/v1/tokens", rights)["token"])
    for user in (client, reader):
        for prefix, expected in [(paths[0], paths[:1]), (f"{depot}/art", paths[:2])]:
            for items in (
                user.list_files(prefix),
                user.get_tree(prefix, number),
                user.get_change_versions(prefix, number),
                user.get_tag_entries(tag, prefix),
            ):
                assert [item.path for item in items] == expected


def test_partial_tag_is_not_taken_for_the_whole_tree(client, depot):
    client.save_change(ChangeEntry(f"{depot}/{name}/a", b"1", []) for name in ("art", "code"))
    name, number = f"{depot}/v1", client.list_changes(depot)[0].number
    request = {"prefix": f"{depot}/", "number": number, "includes": [f"{depot}/art/"]}
    client._send_json("PUT", f"/v1/tags/{name}", request)
    assert [tag.is_partial for tag in client.list_tags() if tag.name == name] == [True]
    for prefix in ("", f"{depot}/Art"):
        assert [entry.path for entry in client.get_tag_entries(name, prefix)] == [f"{depot}/art/a"]
    for prefix in (depot, f"{depot}/code"):
        with pytest.raises(InvalidRequestError, match="has only"):
            client.get_tag_entries(name, prefix)


def test_follower_fails_if_its_number_is_unknown_or_has_another_digest(client, depot, monkeypatch):
    client.save_file(f"{depot}/a", b"1", parents=[])
    follower, get_json = client.follow_changes(depot, after=0), client._get_json
    assert next(follower).number == 1

    def get_restored_json(resource, **query):
        if resource == "changes":
            client.save_file(f"{depot}/b", b"2", parents=[])
        return get_json(resource, **query) | {"digest": "another history"}

    monkeypatch.setattr(client, "_get_json", get_restored_json)
    for changes in (client.follow_changes(depot, after=2), follower):
        with pytest.raises(NotFoundError):
            next(changes)


def test_locks_of_a_name_include_the_top_level_file(client, depot):
    for path in (depot, f"{depot}/a", f"{depot}.txt"):
        client.lock_files(path, workspace="desk")
    assert sorted(lock.path for lock in client.list_locks(depot)) == [depot, f"{depot}/a"]


def test_prefix_can_be_a_file_whose_sibling_is_unreadable(client, url, depot):
    path = f"{depot}/config.ini"
    client.save_change(ChangeEntry(name, b"1", []) for name in (path, f"{path}.secret"))
    client.create_tag(f"{depot}/one", depot)
    token = client._send_json("POST", "/v1/tokens", {"user": "ada", "read": [path]})["token"]
    for user in (client, Client(url, token)):
        for files in (
            user.get_tree(path, 1),
            user.get_change_versions(path, 1),
            user.get_tag_entries(f"{depot}/one", path),
            user.compare_trees(path, 0, 1),
        ):
            assert [file.path for file in files] == [path]


def test_tag_of_a_subdirectory_is_compared_only_within_it(client, depot):
    for index, name in enumerate(("art/hero", "art/wall", "code/main")):
        client.save_file(f"{depot}/{name}", b"1", parents=[])
        client.create_tag(f"{depot}/{index}", f"{depot}/art")
    assert len(client.compare_trees(depot, f"{depot}/0", f"{depot}/2")) == 1
    assert len(client.compare_trees(f"{depot}/art", f"{depot}/0", 3)) == 1
    with pytest.raises(InvalidRequestError):
        client.compare_trees(depot, f"{depot}/0", 3)
