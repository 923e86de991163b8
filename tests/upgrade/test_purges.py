"""Purges by a release, and by its command line on the new nodes."""

import time
from contextlib import suppress
from random import Random

import pytest
from conftest import RELEASE_VERSION, send_get


@pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="only it knows no shelves")
def test_purge_of_a_whole_file_fails_while_it_has_a_shelved_content(release, current, tmp_path):
    release.kill_nodes()
    current.start_nodes()
    current.run_command("clone", "game", "work")
    for command, text in (("save", "secret"), ("shelve", "secret and more")):
        (tmp_path / "work/key").write_text(text)
        report = current.run_command(command, "-m", command, cwd="work")
    purge = release.run_process("purge", "game/key", "--yes")
    [version] = current.run_command("shelf", "show", report["shelf"])["files"]
    assert purge.returncode == 1 and "has shelved versions" in purge.stdout + purge.stderr
    assert not version.get("purged") and not current.run_command("purge", "--list")["purges"]
    current.run_command("purge", "game/key", "--version", version["id"], "--yes")
    assert release.run_process("purge", "game/key", "--yes").returncode == 0


def has_bytes(directory, pattern):
    for path in directory.rglob("*"):
        with suppress(OSError):
            if path.is_file() and pattern in path.read_bytes():
                return True
    return False


@pytest.mark.skipif(RELEASE_VERSION != "0.4.0", reason="one release suffices")
def test_differences_that_an_earlier_purge_has_left_are_erased(release, current, tmp_path):
    cleared = bytearray(Random(1).randbytes(6_000_000))
    cleared[3::4] = bytes(1_500_000)
    secret = cleared.copy()
    secret[400_003:480_003:4] = Random(2).randbytes(20_000)
    (tmp_path / "poster").write_bytes(secret)
    base = release.run_command("put", "poster", "game/poster")["id"]
    (tmp_path / "poster").write_bytes(cleared)
    version = release.run_command("put", "poster", "game/poster", "--parent", base)["id"]
    _, delta = send_get(release, f"/v1/delta/game/poster?version={version}&base={base}")
    # The version has no new byte but zeros, so this part of the delta encodes only the secret.
    differences = delta[10_000:10_064]
    assert len(differences) == 64 and differences not in secret + cleared
    release.run_command("backup", "create", "backup")
    release.run_command("purge", "game/poster", "--version", base, "--yes")
    release.run_command("backup", "purge", "backup", "--yes")
    release.run_command("cluster", "status", "--wait", "90")
    release.kill_nodes()
    assert has_bytes(tmp_path / "cluster", differences)
    assert has_bytes(tmp_path / "backup", differences)

    current.start_nodes()
    current.run_command("backup", "purge", "backup", "--yes")
    assert not has_bytes(tmp_path / "backup", differences)
    deadline_s = time.monotonic() + 90
    while has_bytes(tmp_path, differences):
        assert time.monotonic() < deadline_s, "a node keeps the differences"
        time.sleep(0.1)
    assert send_get(current, "/v1/files/game/poster") == (200, cleared)
