"""The file that `deltastore login` writes."""

from __future__ import annotations

import os
import sys
from pathlib import Path

from .records import Json

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

_FORMAT_VERSION = 1


def get_config_directory() -> Path:
    if directory := os.environ.get("DELTASTORE_CONFIG_DIR", "").strip():
        return Path(directory)
    if sys.platform == "win32":
        parent = Path(os.environ.get("APPDATA") or Path.home() / "AppData/Roaming")
    elif sys.platform == "darwin":
        parent = Path.home() / "Library/Application Support"
    else:
        parent = Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config")
    return parent / "deltastore"


def read_login(urls: list[str]) -> Json:
    """Return the stored login, or {} if there is none or it was not stored with all of urls."""
    path = get_config_directory() / "login.toml"
    try:
        login = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        if login.get("format_version") != _FORMAT_VERSION:
            raise ValueError(f"format_version is not {_FORMAT_VERSION}")
    except FileNotFoundError:
        return {}
    except ValueError as error:
        raise ValueError(f"cannot read file={path}: {error}; run `deltastore login`") from error
    return login if all(url.strip().rstrip("/") in login.get("urls", []) for url in urls) else {}
