"""Users with their own tokens, configuration and workspace, and a runner of Blender sessions."""

import json
import os
import shutil
import subprocess
import sys
import textwrap
import traceback
from pathlib import Path

import harness

IS_CONTROL = "--control" in sys.argv
DEPOT = "game"
SCENE_NAME = "castle.blend"


def run_reproduction(check_promise):
    """Exits with 0 if `check_promise(cluster)` is true, with 1 if it is false, and with 2 if it raises."""
    try:
        with harness.Cluster() as cluster:
            is_kept = check_promise(cluster)
    except BaseException:
        traceback.print_exc()
        sys.exit(2)
    print("the promise holds" if is_kept else "the promise is BROKEN")
    sys.exit(0 if is_kept else 1)


class User:
    def __init__(self, cluster, name, site):
        self.cluster, self.name, self.root = cluster, name, cluster.root / name
        self.home = cluster.root / f"home-{name}"
        self.root.mkdir()
        (self.home / "tmp").mkdir(parents=True)
        self.environment = {
            **cluster.get_environment(site, cluster.create_token(name, write=[""])),
            "HOME": str(self.home),
            "XDG_CACHE_HOME": str(self.home / "cache"),
            "DELTASTORE_CONFIG_DIR": str(self.home / "config"),
            "TMPDIR": str(self.home / "tmp"),
        }

    def run_cli(self, *arguments, statuses=(0,), wrapper=(), is_quiet=False):
        """Fails unless the exit status is in `statuses`; `None` accepts any."""
        result = subprocess.run(
            [*wrapper, harness.BINARY, *map(str, arguments)],
            cwd=self.root,
            text=True,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            timeout=150,
        )
        if not is_quiet:
            print(
                f"[{self.name}] deltastore {' '.join(map(str, arguments))} -> {result.returncode}"
            )
            print(textwrap.indent(result.stdout + result.stderr, "    "), end="")
        assert statuses is None or result.returncode in statuses, (arguments, result)
        return result

    def get_json(self, *arguments, statuses=(0, 3)):
        return json.loads(
            self.run_cli("--json", *arguments, statuses=statuses, is_quiet=True).stdout
        )

    def list_heads(self, path):
        assert self.cluster.wait_for_convergence(), "the sites did not converge"
        return self.get_json("heads", f"{DEPOT}/{path}")["heads"]

    def read_version(self, path, version_id):
        output = self.home / "version.bin"
        output.unlink(missing_ok=True)
        self.get_json("get", f"--version={version_id}", f"--output={output}", f"{DEPOT}/{path}")
        return output.read_bytes()

    def write_file(self, path, content):
        harness.write_file(self.root / path, content)

    def read_file(self, path):
        return (self.root / path).read_bytes()

    def sync_files(self, *arguments, statuses=(0,)):
        assert self.cluster.wait_for_convergence(), "the sites did not converge"
        return self.run_cli("sync", *arguments, statuses=statuses)

    def clone_depot(self, *options):
        assert self.cluster.wait_for_convergence(), "the sites did not converge"
        self.run_cli("clone", DEPOT, ".", *options, is_quiet=True)

    def run_blender_expression(self, expression, *files):
        """Runs Blender without a window and without the add-on, and returns its output."""
        command = ["blender", "--background", "--factory-startup", "-noaudio", *map(str, files)]
        command += ["--python-exit-code", "1", "--python-expr", f"import bpy; {expression}"]
        return subprocess.run(
            command, env=self.environment, check=True, capture_output=True, text=True
        ).stdout

    def save_height(self, object_name, height):
        """Saves a version of the scene in which `object_name` has `height`, under its lock."""
        assert self.cluster.wait_for_convergence(), "the sites did not converge"
        self.run_cli("edit", "--accept-update", SCENE_NAME)
        self.run_blender_expression(
            f"bpy.data.objects[{object_name!r}].location.z = {height}; bpy.ops.wm.save_mainfile()",
            self.root / SCENE_NAME,
        )
        self.run_cli("save", "-m", f"Set the height of {object_name} to {height}")
        assert self.cluster.wait_for_convergence(), "the sites did not converge"

    def read_heights(self, content):
        """Returns the height of each object of the scene `content`."""
        path = self.home / "inspected.blend"
        path.write_bytes(content)
        output = self.run_blender_expression(
            "import json; print('HEIGHTS', json.dumps({o.name: round(o.location.z) for o in bpy.data.objects}))",
            path,
        )
        return json.loads(output.split("HEIGHTS ")[1].splitlines()[0])

    def run_blender_session(self, steps):
        """Runs the generator body `steps` in a Blender window with the add-on, and then quits Blender.

        Returns the dictionary `results` that `steps` fills. See `artist_blender_support` for its names.
        """
        addons = self.home / "blender-scripts/addons"
        if not addons.exists():
            shutil.copytree("blender", addons, ignore=shutil.ignore_patterns("__pycache__"))
        variables = {
            "BLENDER_USER_CONFIG": str(self.home / "blender-config"),
            "LP_NUM_THREADS": "1",
            "BLENDER_USER_SCRIPTS": str(addons.parent),
            "DELTASTORE_BIN": harness.BINARY,
            "SESSION_STEPS": textwrap.dedent(steps),
            "SESSION_SCENE": str(self.root / SCENE_NAME),
        }
        command = [
            "xvfb-run",
            "--auto-servernum",
            f"--server-num={1000 + os.getpid() % 20000}",
            "--server-args=-screen 0 640x480x24",
            "blender",
            "--factory-startup",
            "-noaudio",
            "--python",
            Path(__file__).with_name("artist_blender_support.py"),
        ]
        output = subprocess.run(
            command,
            env=self.environment | variables,
            cwd=self.root,
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            timeout=150,
        ).stdout
        assert "SESSION_RESULTS " in output and "Traceback" not in output, output
        results = json.loads(output.split("SESSION_RESULTS ")[1].splitlines()[0])
        print(f"[{self.name}] Blender session: {results}")
        return results


def create_users(cluster):
    return User(cluster, "artist-a", "a"), User(cluster, "artist-b", "b")


def create_blender_project(cluster, sphere_segment_count=4, is_lockable=True):
    """Returns two users at different sites whose workspaces have the first version of the scene."""
    first, second = create_users(cluster)
    first.run_cli("init", DEPOT, *["--template", "blender"] * is_lockable, is_quiet=True)
    first.run_blender_expression(
        f"bpy.ops.mesh.primitive_uv_sphere_add(segments={sphere_segment_count}, "
        f"ring_count={sphere_segment_count}); "
        "[setattr(o.location, 'z', 0) for o in bpy.data.objects]; "
        f"bpy.ops.wm.save_as_mainfile(filepath={str(first.root / SCENE_NAME)!r})"
    )
    first.write_file("notes.txt", "first\n")
    first.run_cli("save", "-m", "Add the project", is_quiet=True)
    second.clone_depot()
    return first, second
