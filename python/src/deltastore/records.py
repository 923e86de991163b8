"""The documents of the HTTP API."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, fields
from datetime import datetime, timezone
from typing import Any, Literal

Json = dict[str, Any]
Origin = Literal["new", "edit", "rename", "copy", "restore", "merge"]


@dataclass(frozen=True)
class VersionReference:
    path: str
    id: str


@dataclass(frozen=True)
class Version:
    id: str
    path: str
    parents: tuple[str, ...]
    hash: str | None
    """The BLAKE3 hash of the content; None for a deletion."""
    size: int
    deleted: bool
    author: str
    message: str
    site: str
    time: datetime
    change: str
    copied_from: VersionReference | None
    attributes: Mapping[str, str] = field(hash=False)
    other_heads: tuple[str, ...] = field(default=(), compare=False)
    """In the result of a save, the ids of the file's other heads at this site."""
    purged: bool = field(default=False, compare=False)
    """Whether its content is erased, so that a read raises PurgedError."""
    file_id: str = ""
    """Equal for the versions of one file, also after a rename."""
    origin: Origin | None = None
    """How it came to be, if its save stated that."""
    forced: bool = field(default=False, compare=False)
    """Whether its save passed a lock of another holder."""


@dataclass(frozen=True)
class ListedFile:
    path: str
    heads: tuple[Version, ...]


@dataclass(frozen=True)
class FileDifference:
    """The heads of a file in two trees, deletions included. A tree without the file has none."""

    path: str
    old_heads: tuple[Version, ...]
    new_heads: tuple[Version, ...]


@dataclass(frozen=True)
class Branch:
    destination: str
    source: str
    source_number: int
    """The change number of the tree that it inherits."""
    number: int
    """The number of the change that created it."""
    id: str
    author: str
    message: str
    site: str
    time: datetime


@dataclass(frozen=True)
class Tag:
    name: str
    prefix: str
    manifest: str
    entry_count: int
    author: str
    message: str
    site: str
    time: datetime
    is_partial: bool = False
    """Whether the tag has only some directories of prefix."""


@dataclass(frozen=True)
class TagEntry:
    path: str
    id: str
    hash: str
    size: int


@dataclass(frozen=True)
class ChangeEntry:
    """One file of Client.save_change."""

    path: str
    source: bytes | os.PathLike[str] | str | Version | None
    """The content, the name of a local file, a version to copy, or None for a deletion."""
    parents: Sequence[Version | str]
    attributes: Mapping[str, str] | None = None
    """By default, those of the copied version, or else of the first parent."""
    origin: Origin | None = None
    """Decides the file_id. The source of a rename must be deleted in the same change."""
    copied_from: Version | None = None
    """The version of which the new content in source is an edited copy."""


@dataclass(frozen=True)
class Change:
    number: int
    id: str
    author: str
    message: str
    site: str
    time: datetime
    is_incomplete: bool
    """Whether a later change completes the branch or the save that this one is a part of."""
    forced: bool = False
    """Whether it passed a lock of another holder."""


@dataclass(frozen=True)
class Lock:
    path: str
    user: str
    workspace: str
    time: datetime
    shared: bool
    """Whether it only says that the file is open, and excludes nobody."""


@dataclass(frozen=True)
class LockGrant:
    paths: tuple[str, ...]
    id: str
    number: int
    """The tree at this change number includes the previous holder's save."""


@dataclass(frozen=True)
class Purge:
    id: str
    path: str
    author: str
    reason: str
    time: datetime
    hashes: tuple[str, ...]
    unconfirmed_nodes: dict[str, list[str]] = field(default_factory=dict, compare=False)
    """By site, the nodes that may still serve the contents. Only purge_versions sets it."""


@dataclass(frozen=True)
class PurgePreview:
    versions: tuple[Version, ...]
    """The versions of any path that the purge would erase."""
    other_copies: tuple[Version, ...]
    """The versions with the same bytes in a separate copy, which it would not erase."""
    missing_sites: tuple[str, ...] = ()
    """The sites that did not answer, and so may have further versions and copies."""


def get_parent_ids(parents: Iterable[Version | str]) -> list[str]:
    if isinstance(parents, str):
        raise TypeError(f"parents={parents!r} must be a list of versions or ids")
    return [parent if isinstance(parent, str) else parent.id for parent in parents]


def _list_versions(item: Json) -> list[Json]:
    """Return the versions in a difference, a file or a version."""
    return [*item["from"], *item["to"]] if "to" in item else list(item.get("heads", [item]))


def join_changes(page: Json, field_name: str) -> list[Json]:
    """Return the items of page. Versions get the fields that it states once for each change."""
    items: list[Json] = page[field_name]
    if (
        changes := {page["change"]["id"]: page["change"]}
        if "change" in page
        else page.get("changes")
    ):
        for version in (version for item in items for version in _list_versions(item)):
            change = changes[version["change"]]
            names = change.keys() & {"author", "message", "site", "time", "forced"}
            version.update({name: change[name] for name in names})
    return items


def _parse_time(text: str) -> datetime:
    seconds, _, fraction = text.removesuffix("Z").partition(".")
    microsecond = int(fraction[:6].ljust(6, "0"))
    return datetime.fromisoformat(seconds).replace(microsecond=microsecond, tzinfo=timezone.utc)


def _select_fields(record_class: Any, document: Json) -> Json:
    """Return the known fields of document, so that a newer server may add others."""
    names = (record_field.name for record_field in fields(record_class))
    values = {name: document[name] for name in names if name in document}
    if "time" in values:
        values["time"] = _parse_time(values["time"])
    return values


def parse_version(document: Json) -> Version:
    # A version in a tree or a change omits its empty fields.
    values: Json = {"deleted": document["hash"] is None, "copied_from": None, "attributes": {}}
    values |= _select_fields(Version, document)
    values["parents"] = tuple(document.get("parents", ()))
    values["other_heads"] = tuple(document.get("other_heads", ()))
    if source := values["copied_from"]:
        values["copied_from"] = VersionReference(source["path"], source["id"])
    return Version(**values)


def parse_listed_file(document: Json) -> ListedFile:
    return ListedFile(document["path"], tuple(map(parse_version, document["heads"])))


def parse_difference(document: Json) -> FileDifference:
    old_heads, new_heads = (tuple(map(parse_version, document[side])) for side in ("from", "to"))
    return FileDifference(document["path"], old_heads, new_heads)


def parse_branch(document: Json) -> Branch:
    return Branch(**_select_fields(Branch, document))


def parse_tag(document: Json) -> Tag:
    return Tag(**_select_fields(Tag, document))


def parse_tag_entry(document: Json) -> TagEntry:
    return TagEntry(**_select_fields(TagEntry, document))


def parse_change(document: Json) -> Change:
    return Change(**_select_fields(Change, document))


def parse_lock(document: Json) -> Lock:
    return Lock(**_select_fields(Lock, document))


def parse_purge(document: Json) -> Purge:
    values: Json = _select_fields(Purge, document)
    values["hashes"] = tuple(document["hashes"])
    return Purge(**values)
