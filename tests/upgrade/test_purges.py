"""A purge by the command line of a release, on the new nodes."""

import pytest
from conftest import RELEASE_VERSION

pytestmark = pytest.mark.skipif(RELEASE_VERSION != "0.3.1", reason="only it knows no shelves")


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
