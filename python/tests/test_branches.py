"""Branches, and the differences between trees."""

from datetime import UTC, datetime

import pytest

from deltastore import (
    ChangeEntry,
    Client,
    ForbiddenError,
    InvalidRequestError,
    MultipleHeadsError,
)


def test_branch_inherits_its_source_at_a_number(client, depot):
    main, release = f"{depot}/main", f"{depot}/release-1"
    first = client.save_file(f"{main}/a", b"first", parents=[])
    number, time = client.get_change_number(depot), datetime.now(UTC)
    client.save_file(first.path, b"concurrent", parents=[])
    assert (client.get_change_number(main), client.get_change_number(main, at=time)) == (2, number)
    with pytest.raises(MultipleHeadsError):
        client.create_branch(main, release)

    branch = client.create_branch(main, release, number=number, message="Release")
    assert (branch.destination, branch.source_number, branch.number) == (f"{release}/", 1, 3)
    assert client.create_branch(main, release, number=number) == branch
    newest = client.create_branch(main, f"{release}0", takes_newest=True)
    assert client.read_bytes(f"{release}0/a") == b"concurrent"
    inherited = client.get_version(f"{release}/a")
    assert (client.read_bytes(inherited.path), inherited.file_id) == (b"first", first.file_id)
    assert not client.save_file(inherited.path, b"fix", parents=[inherited]).other_heads
    assert client.list_branches(depot) == [branch, newest]
    assert client.list_branches(release) == [branch]
    with pytest.raises(InvalidRequestError):
        client.create_branch(main, release, number=number)


def test_numbers_and_tags_are_compared(client, url, depot):
    prefix = f"{depot}/main"
    entries = [ChangeEntry(f"{prefix}/{name}", name.encode(), []) for name in ("a", "b", "kept")]
    edited, deleted, _ = client.save_change(entries)
    client.create_tag(f"{depot}/first", prefix)
    entries = [
        ChangeEntry(edited.path, b"edit", [edited]),
        ChangeEntry(deleted.path, None, [deleted]),
        ChangeEntry(f"{prefix}/c", b"c", []),
        ChangeEntry(f"{prefix}2/other", b"other", []),
    ]
    edit, deletion, added, _ = client.save_change(entries, message="second")
    expected = [((edited,), (edit,)), ((deleted,), (deletion,)), ((), (added,))]
    for old in (1, f"{depot}/first"):
        differences = client.compare_trees(prefix, old, 2)
        assert [(file.old_heads, file.new_heads) for file in differences] == expected
    assert client.compare_trees(prefix, 2, 2) == []

    grant = {"user": "reader", "read": [edited.path]}
    reader = Client(url, client._send_json("POST", "/v1/tokens", grant)["token"])
    with pytest.raises(ForbiddenError):
        reader.compare_trees(prefix, 1, 2)
