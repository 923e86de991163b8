"""Counts the missed stale edits of live editors, and the refused ordinary edits, for each kind of evidence.

Usage: measure.py NEW_BINARY OLD_BINARY DIRECTORY [EDITOR...], with DIRECTORY on a volume with `relatime`.
It needs blender, godot3, xvfb-run, vim and emacs.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NEW_BINARY, OLD_BINARY, ROOT = sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve()
WATCH_TIME = 946_684_800


class Editor:
    """A live process that runs one command for each line of its standard input."""

    name: str
    edits: Sequence[str]
    arguments: Sequence[str]
    signal_command: str

    def __init__(self, directory: Path) -> None:
        self.path, self.signal_path = directory / self.name, directory.with_suffix(".done")
        self.process = subprocess.Popen(
            self.arguments,
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            text=True,
            start_new_session=True,
        )

    def run_commands(self, *commands: str) -> None:
        self.signal_path.unlink(missing_ok=True)
        lines = [*commands, self.signal_command.format(self.signal_path)]
        print("\n".join(lines), file=self.process.stdin, flush=True)
        deadline = time.monotonic() + 300
        while not self.signal_path.exists():
            assert self.process.poll() is None and time.monotonic() < deadline, commands
            time.sleep(0.05)

    def close(self) -> None:
        os.killpg(self.process.pid, signal.SIGTERM)
        self.process.communicate()

    def create_file(self) -> None:
        self.path.write_text("".join(f"value_{index} = {index}\n" for index in range(200)))

    def load_file(self) -> None:
        raise NotImplementedError

    def save_edit(self, edit: str, user_index: int) -> None:
        raise NotImplementedError


class Vim(Editor):
    name, edits = "a.txt", ("change", "append")
    # Vim reads the answer to a question from its terminal.
    arguments = ("script", "-qc", "vim -u NONE -N -n -c 'set nomore shortmess+=T'", "/dev/null")
    signal_command = ":call writefile([], '{}')"

    def load_file(self) -> None:
        self.run_commands(f":edit! {self.path}")

    def save_edit(self, edit: str, user_index: int) -> None:
        function = f"setline({10 + 50 * user_index}," if edit == "change" else "append('$',"
        self.run_commands(f":call {function} 'user {user_index}')")
        # The question whether to overwrite a changed file discards the keys that were typed before it.
        for keys in (":write!\n", "y", "\x1b"):
            print(keys, end="", file=self.process.stdin, flush=True)
            time.sleep(1)
        self.run_commands()


class Emacs(Editor):
    name, edits = "a.txt", ("change", "append")
    loop = """(progn (load "userlock") (fset 'yes-or-no-p 'always)
        (fset 'ask-user-about-supersession-threat 'ignore)
        (while t (eval (read (read-string "")))))"""
    arguments = ("emacs", "-Q", "--batch", "--eval", loop)
    signal_command = '(write-region "" nil "{}")'

    def load_file(self) -> None:
        self.run_commands(f'(progn (find-file "{self.path}") (revert-buffer t t))')

    def save_edit(self, edit: str, user_index: int) -> None:
        change = f"(goto-line {10 + 50 * user_index}) (kill-line 1)"
        move = change if edit == "change" else "(goto-char (point-max))"
        insert = f'(insert "user {user_index}\\n")'
        self.run_commands(f'(with-current-buffer "{self.name}" {move} {insert} (save-buffer))')


class Blender(Editor):
    name, edits, is_compressed = "a.blend", ("move", "sculpt", "add"), False
    loop = "import bpy, sys\nfor line in sys.stdin: exec(line)"
    arguments = ("blender", "--factory-startup", "-b", "-t", "1", "--python-expr", loop)
    signal_command = "open('{}', 'w').close()"

    def write_file(self) -> None:
        self.run_commands(
            f"bpy.ops.wm.save_as_mainfile(filepath='{self.path}', compress={self.is_compressed})"
        )

    def create_file(self) -> None:
        self.run_commands("bpy.ops.mesh.primitive_grid_add(x_subdivisions=100, y_subdivisions=100)")
        self.write_file()

    def load_file(self) -> None:
        self.run_commands(f"bpy.ops.wm.open_mainfile(filepath='{self.path}')")

    def save_edit(self, edit: str, user_index: int) -> None:
        vertices = f"bpy.data.meshes['Grid'].vertices[{3000 * user_index}:][:2000]"
        commands = {
            "move": f"bpy.data.objects['Cube'].location[{user_index}] += 2",
            "sculpt": f"for vertex in {vertices}: vertex.co.z += vertex.index / 1e4",
            "add": f"bpy.ops.mesh.primitive_uv_sphere_add(segments={32 + 9 * user_index})",
        }
        self.run_commands(commands[edit])
        self.write_file()


class CompressedBlender(Blender):
    is_compressed = True


class Exporter(Blender):
    """Edits a.blend, and exports a.fbx, which it never reads. Only the export is checked."""

    def write_file(self) -> None:
        super().write_file()
        self.run_commands(f"bpy.ops.export_scene.fbx(filepath='{self.path.with_suffix('.fbx')}')")


class Script(Editor):
    """Generates the file in place from a list of all edits, without reading it."""

    name, edits = "a.txt", ("change", "append")
    arguments, signal_command, uses_rename = ("sh",), ": > {}", False

    def load_file(self) -> None:
        pass

    def save_edit(self, edit: str, user_index: int) -> None:
        with (self.path.parent.parent / "edits").open("a") as log:
            print(edit, user_index, file=log)
        lines = [f"value_{index} = {index}\n" for index in range(200)]
        for entry in (self.path.parent.parent / "edits").read_text().splitlines():
            index = 10 + 50 * int(entry[-1]) if entry.startswith("change") else len(lines)
            lines[index : index + 1] = [entry + "\n"]
        output = self.path.with_suffix(".tmp") if self.uses_rename else self.path
        output.write_text("".join(lines))
        output.rename(self.path)


class AtomicScript(Script):
    uses_rename = True


GODOT_PLUGIN = """tool
extends EditorPlugin
func _process(_delta):
    var file = File.new()
    if file.open("%s", File.READ) != OK or get_editor_interface().get_resource_filesystem().is_scanning():
        return
    var words = file.get_as_text().split(" ")
    Directory.new().remove(file.get_path_absolute())
    var editor = get_editor_interface()
    var root = editor.get_edited_scene_root()
    if words[0] == "load" and root:
        editor.reload_scene_from_path("res://a.tscn")
    elif words[0] == "load":
        editor.open_scene_from_path("res://a.tscn")
    elif words[0] == "move":
        root.get_child(int(words[1]) * 5).position.x += 7
    elif words[0] == "add":
        var node = Position2D.new()
        node.name = "User" + words[1]
        root.add_child(node)
        node.owner = root
    elif words[0] == "save":
        editor.save_scene()
"""


class Godot(Editor):
    name, edits = "a.tscn", ("move", "add")
    arguments = (
        "xvfb-run",
        "-a",
        "godot3",
        "-e",
        "--video-driver",
        "GLES2",
        "--audio-driver",
        "Dummy",
    )

    def __init__(self, directory: Path) -> None:
        self.command_path, plugin = directory.with_suffix(".command"), directory / "addons/driver"
        plugin.mkdir(parents=True, exist_ok=True)
        (plugin / "plugin.gd").write_text(GODOT_PLUGIN % self.command_path)
        fields = "".join(f'{name}=""\n' for name in ("name", "description", "author", "version"))
        (plugin / "plugin.cfg").write_text(f'[plugin]\n{fields}script="plugin.gd"\n')
        settings = 'config_version=4\n[editor_plugins]\nenabled=PoolStringArray("driver")\n'
        (directory / "project.godot").write_text(settings)
        self.arguments = ["env", f"HOME={directory.with_suffix('.home')}", *self.arguments]
        directory.with_suffix(".home").mkdir(exist_ok=True)
        super().__init__(directory)

    def run_commands(self, *commands: str) -> None:
        for command in [*commands, "wait", "wait"]:
            self.signal_path.write_text(command)
            self.signal_path.rename(self.command_path)
            deadline = time.monotonic() + 300
            while self.command_path.exists():
                assert self.process.poll() is None and time.monotonic() < deadline, command
                time.sleep(0.1)

    def create_file(self) -> None:
        node = '\n[node name="N{0}" type="Node2D" parent="."]\nposition = Vector2( {0}, 1 )\n'
        header = '[gd_scene format=2]\n\n[node name="Root" type="Node2D"]\n'
        self.path.write_text(header + "".join(node.format(index) for index in range(20)))

    def load_file(self) -> None:
        self.run_commands("load")

    def save_edit(self, edit: str, user_index: int) -> None:
        self.run_commands(f"{edit} {user_index}", "save")


def run_cli(binary: str, directory: Path, *arguments: str) -> int:
    command = [binary, *arguments]
    result = subprocess.run(
        command, cwd=directory, stdin=subprocess.DEVNULL, capture_output=True, check=False
    )
    assert result.returncode in (0, 3), result
    return result.returncode


def measure_case(editor_type: type[Editor], binary: str) -> Counter[str]:
    """Runs each pair of edits with a stale buffer, with one after a `grep`, and after a reload."""
    name = f"{editor_type.__name__}-{'new' if binary == NEW_BINARY else 'old'}".lower()
    ann, bob, counts = ROOT / name / "ann", ROOT / name / "bob", Counter[str]()
    for directory in (ann, bob):
        directory.mkdir(parents=True)
        (directory / ".deltastoreignore").write_text("*~\n*.blend1\naddons/\n*.godot\n.import/\n")
        run_cli(binary, directory, "init", name)
    editors = [editor_type(ann), editor_type(bob)]
    path = editors[1].path.with_suffix(".fbx") if editor_type is Exporter else editors[1].path
    is_generator = issubclass(editor_type, (Script, Exporter))
    modes = ["ordinary"] if is_generator else ["stale", "stale+grep", "ordinary"]
    try:
        editors[0].create_file()
        run_cli(binary, ann, "save", "-m", "first")
        for mode, first, second in itertools.product(modes, editor_type.edits, editor_type.edits):
            (ROOT / name / "edits").unlink(missing_ok=True)
            # Each case starts from the first version, in a workspace that has replaced no file.
            run_cli(binary, ann, "restore", ".", "--change", "1")
            run_cli(binary, ann, "save", "-m", "reset", "--trust-parents")
            for entry in [*bob.glob("a.*"), bob / ".deltastoreignore"]:
                entry.unlink()
            shutil.rmtree(bob / ".deltastore")
            run_cli(binary, bob, "init", name)
            run_cli(binary, bob, "sync")
            time.sleep(0.02)
            for editor in editors:
                editor.load_file()
            if is_generator:
                path.read_bytes()
            editors[0].save_edit(first, 0)
            run_cli(binary, ann, "save", "-m", "ann", "--trust-parents")
            run_cli(binary, bob, "sync")
            # An artist marks the file, as a lockable one requires. A script does not.
            if not issubclass(editor_type, Script):
                run_cli(binary, bob, "edit", path.name)
            if mode == "ordinary":
                editors[1].load_file()
            elif mode == "stale+grep":
                path.read_bytes()
            editors[1].save_edit(second, 1)
            links = list((bob / ".deltastore/unread").glob("*"))
            verdicts = {"access": any(link.stat().st_atime == WATCH_TIME for link in links)}
            arguments = ("save", path.name, "-m", "bob")
            verdicts["chosen"] = run_cli(binary, bob, *arguments) == 3
            if binary == NEW_BINARY:
                shutil.rmtree(bob / ".deltastore/unread", ignore_errors=True)
                verdicts["content"] = verdicts["chosen"] and run_cli(binary, bob, *arguments) == 3
            else:
                verdicts = {"old": verdicts["chosen"]}
                subprocess.run(
                    [binary, "resolve", path.name, "--force"],
                    cwd=bob,
                    capture_output=True,
                    check=False,
                )
            run_cli(binary, ann, "sync")
            counts[f"{mode} cases"] += binary == NEW_BINARY
            for option, is_suspected in verdicts.items():
                counts[f"{mode} {option}"] += is_suspected == (mode == "ordinary")
    finally:
        for editor in editors:
            editor.close()
    print(name, json.dumps(counts), flush=True)
    return counts


def main() -> None:
    ROOT.mkdir(parents=True)
    command = [NEW_BINARY, "dev", "--dir", str(ROOT / "cluster"), "--nodes-per-site", "1"]
    with open(ROOT / "dev.log", "w") as log:
        cluster = subprocess.Popen(command, stdout=log, stderr=log)
    try:
        while "DELTASTORE_TOKEN" not in (ROOT / "dev.log").read_text():
            time.sleep(0.2)
        script = f"eval \"$(grep '^export ' {ROOT}/dev.log)\"; env | grep ^DELTASTORE_"
        lines = subprocess.check_output(script, shell=True, text=True).splitlines()
        os.environ.update(line.split("=", 1) for line in lines)
        os.environ["DELTASTORE_CONFIG_DIR"] = str(ROOT / "config")
        types = [Vim, Emacs, Godot, Blender, CompressedBlender, Exporter, Script, AtomicScript]
        selected = [item for item in types if item.__name__ in sys.argv[4:]] or types
        cases = itertools.product(selected, (NEW_BINARY, OLD_BINARY))
        with ThreadPoolExecutor(16) as pool:
            for future in [pool.submit(measure_case, *case) for case in cases]:
                if error := future.exception():
                    print(repr(error), flush=True)
    finally:
        cluster.terminate()
        cluster.wait()


main()
