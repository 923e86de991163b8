"""The documents of the HTTP API."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field, fields
from datetime import datetime, timezone
from typing import Any

Json = dict[str, Any]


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


@dataclass(frozen=True)
class ListedFile:
    path: str
    heads: tuple[Version, ...]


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


@dataclass(frozen=True)
class TagEntry:
    path: str
    id: str
    hash: str
    size: int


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
    values = _select_fields(Version, document)
    values["parents"] = tuple(document["parents"])
    values["other_heads"] = tuple(document.get("other_heads", ()))
    if source := document["copied_from"]:
        values["copied_from"] = VersionReference(source["path"], source["id"])
    return Version(**values)


def parse_listed_file(document: Json) -> ListedFile:
    return ListedFile(document["path"], tuple(map(parse_version, document["heads"])))


def parse_tag(document: Json) -> Tag:
    return Tag(**_select_fields(Tag, document))


def parse_tag_entry(document: Json) -> TagEntry:
    return TagEntry(**_select_fields(TagEntry, document))
