"""The upgrade from the last release, whose Python client is imported. See scripts/test-upgrade."""

import gzip
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import cache
from random import Random

from deltastore import Client


@cache
def create_files(edit_count):
    """Return a text, a compressed file and a large texture, each after edit_count edits."""
    rng = Random(1)
    lines = [b"vertex %d\n" % rng.randrange(10**6) for _ in range(100_000)]
    texture = bytearray(6 << 20)
    texture[::4] = rng.randbytes(len(texture) // 4)
    for index in range(edit_count):
        lines.insert(100, b"edit %d\n" % index)
        texture[index << 20 : (index << 20) + 1000] = rng.randbytes(1000)
    return {
        "notes.txt": b"edit %d\n" % edit_count,
        "art/scène.gz": gzip.compress(b"".join(lines), 6, mtime=0),
        "art/wall.raw": bytes(texture),
    }


def check_files(directory, edit_count):
    for name, content in create_files(edit_count).items():
        is_equal = (directory / name).read_bytes() == content
        assert is_equal, f"{directory / name} does not have edit_count={edit_count}"


def save_files(program, edit_count):
    """Save and tag the files in the workspace, and return a time at which they are the heads."""
    for name, content in create_files(edit_count).items():
        (program.directory / "work" / name).write_bytes(content)
    program.run_command("save", "-m", "edit", cwd="work")
    program.run_command("tag", "create", f"build-{edit_count}", cwd="work")
    return datetime.now(UTC).isoformat()


def save_history(program):
    (program.directory / "work/art").mkdir(parents=True)
    program.run_command("init", "game", cwd="work")
    return [save_files(program, edit_count) for edit_count in range(3)]


def check_history(program, name, times, **connection):
    program.run_command("clone", "game", name, **connection)
    check_files(program.directory / name, len(times) - 1)
    tags = [f"build-{edit_count}" for edit_count in range(len(times))]
    for option, values in (("--tag", tags), ("--at", times)):
        for edit_count, value in enumerate(values):
            program.run_command("sync", option, value, cwd=name, **connection)
            check_files(program.directory / name, edit_count)


def create_client(program):
    connection = program.read_connection()
    assert not hasattr(Client, "save_change"), "PYTHONPATH must name the released client"
    return Client(connection["url"], connection["token"], ca_file=connection["ca_file"])


def upgrade_nodes(release, current):
    release.kill_nodes()
    current.start_nodes()


def interrupt_first_start(program):
    """Kill the nodes at the first new file in a data directory, and then later at each start."""
    pattern, deadline_s = "cluster/*/data/**/*", time.monotonic() + 60
    released_files = set(program.directory.glob(pattern))
    program.spawn_nodes()
    while set(program.directory.glob(pattern)) <= released_files:
        assert time.monotonic() < deadline_s, "no node has written a file"
    program.kill_nodes()
    for exponent in range(14):
        program.spawn_nodes()
        time.sleep(0.005 * 1.5**exponent)
        program.kill_nodes()


def test_released_cluster_opens_whole_after_kills_during_its_first_start(release, current):
    times, client = save_history(release), create_client(release)
    with ThreadPoolExecutor(32) as pool:
        paths = [f"logs/{index}" for index in range(600)]
        ids = set(pool.map(lambda path: client.save_file(path, b"log", parents=[]).id, paths))
    arguments = ("token", "create", "--user", "ada", "--read", "game/art")
    valid, revoked = release.run_command(*arguments), release.run_command(*arguments)
    release.run_command("token", "revoke", revoked["id"])
    queries = [("tag", "list"), ("log", "game/art/wall.raw"), ("ls", "game")]
    expected_replies = [release.run_command(*query) for query in queries]
    release.kill_nodes()

    interrupt_first_start(current)
    current.start_nodes()
    current.run_command("verify")
    changes = current.run_command("changes", "logs", "-n", "1000")["changes"]
    assert [change["number"] for change in changes] == list(range(len(ids), 0, -1))
    for site_index in range(3):
        site = current.read_connection(site_index)
        assert [release.run_command(*query, **site) for query in queries] == expected_replies
        assert current.run_command("changes", "logs", "-n", "1000", **site)["changes"] == changes
        files = current.run_command("ls", "logs", **site)["files"]
        assert {head["id"] for file in files for head in file["heads"]} == ids
        check_history(current, f"clone-{site_index}", times, **site)
        files = current.run_command("ls", "game", **site | {"token": valid["token"]})["files"]
        assert [file["path"] for file in files] == ["game/art/scène.gz", "game/art/wall.raw"]
        refusal = current.run_command("ls", "game", status=1, **site | {"token": revoked["token"]})
        assert refusal["error"] == "unauthenticated"


def test_released_workspace_keeps_its_unsaved_work(release, current, tmp_path):
    save_history(release)
    head = release.run_command("heads", "game/notes.txt")["heads"][0]
    (tmp_path / "work/notes.txt").write_text("unsaved\n")
    release.run_command("mv", "art/wall.raw", "art/floor.raw", cwd="work")
    upgrade_nodes(release, current)

    current.run_command("sync", cwd="work")
    current.run_command("save", "-m", "after the upgrade", cwd="work")
    [saved] = current.run_command("heads", "game/notes.txt")["heads"]
    assert (saved["parents"], saved["size"]) == ([head["id"]], len("unsaved\n"))
    [moved] = current.run_command("heads", "game/art/floor.raw")["heads"]
    assert moved["copied_from"]["path"] == "game/art/wall.raw"
    assert len(current.run_command("log", "game/art/scène.gz")["versions"]) == 3

    refusal = release.run_command("status", status=1, cwd="work")
    assert "has format=2, and this program reads format=1" in refusal["message"]
    current.run_command("status", cwd="work")


def test_released_clients_work_with_new_nodes(release, current, tmp_path):
    upgrade_nodes(release, current)
    times = save_history(release)
    times.append(save_files(current, 3))
    check_history(release, "clone", times)
    release.run_command("status", cwd="clone")
    # Only a token delta is this small.
    contents = release.run_command("inspect", "game/art/scène.gz")["holders"][0]["contents"]
    assert sum(item["stored_bytes"] < item["size"] / 20 for item in contents) == 3

    client = create_client(release)
    for name, content in create_files(4).items():
        path = f"game/{name}"
        newest, *_, oldest = client.get_log(path)
        release.run_command("get", path, "--version", oldest.id, "-o", "file")
        release.run_command("get", path, "--base", oldest.id, "-o", "file")
        assert (tmp_path / "file").read_bytes() == create_files(3)[name]
        (tmp_path / "file").write_bytes(content)
        saved = release.run_command("put", "file", path, "--parent", newest.id)
        assert client.read_bytes(path, saved["id"]) == content
        client.save_file(path, create_files(5)[name], parents=client.get_heads(path))
    client.create_tag("python", "game/")
    release.run_command("sync", "--tag", "python", cwd="clone")
    check_files(tmp_path / "clone", 5)
    release.run_command("verify")

    for options in ((), ("--dir", "cluster")):
        issued = release.run_command("token", "create", "--user", "ada", "--read", "game", *options)
        connection = release.read_connection() | {"token": issued["token"]}
        assert len(release.run_command("ls", "game", **connection)["files"]) == 3
        release.run_command("token", "revoke", issued["id"])
        assert (
            release.run_command("ls", "game", status=1, **connection)["error"] == "unauthenticated"
        )
    release.run_command("cluster", "status", "--wait", "90")


def test_renewed_certificates_work_with_the_released_authority_file(release, current, tmp_path):
    (tmp_path / "released.pem").write_bytes((tmp_path / "cluster/ca.pem").read_bytes())
    current.run_command("cluster", "renew")
    upgrade_nodes(release, current)
    for ca_file in ("released.pem", "cluster/ca.pem"):
        release.run_command("cluster", "status", **release.read_connection() | {"ca_file": ca_file})


def test_release_refuses_upgraded_data_and_leaves_it_whole(release, current):
    times = save_history(release)
    upgrade_nodes(release, current)
    times.append(save_files(current, 3))
    current.kill_nodes()

    for name in ("a1", "b1", "c1"):
        refusal = release.run_process("node", "--config", f"cluster/{name}/node.toml")
        assert refusal.returncode == 1
        assert "has format_version=3, and this release reads 1" in refusal.stderr
    current.start_nodes()
    current.run_command("verify")
    check_history(current, "clone", times)
