"""While one node of another site is slow, a rename sends that node's files whole over the WAN, and waits for it
(B9, C11, C13). That node is up, has the files, and reads them at full speed.

Trigger: strace delays each fsync of b1 by 0.6 s. `spare_bytes_max = 0` stands for files that are not in recent use.
`--control` delays no fsync. `--three-sites` adds a site, which acknowledges the save; the bytes are still sent.
"""

import os
import subprocess
import sys
import threading
import time

from known_support import IS_CONTROL, Deployment, require_condition, run_reproduction

FILE_COUNT, FILE_BYTES = 24, 1 << 20
CONFIG = (
    "spare_bytes_max = 0\n[config.transport]\nemulated_wan_rtt_ms = 30\nemulated_wan_mbit_s = 50"
)
NODE_COUNTS = {"a": 1, "b": 3} | ({"c": 1} if "--three-sites" in sys.argv else {})


def find_faults():
    with Deployment(NODE_COUNTS, CONFIG) as deployment:
        files = {f"textures/{index}.bin": os.urandom(FILE_BYTES) for index in range(FILE_COUNT)}
        workspace = deployment.create_workspace("a1", "game/main", "workspace", files)
        deployment.require_convergence()
        is_finished = threading.Event()

        def save_small_files():
            while not is_finished.wait(0.1):
                deployment.save_file("a1", f"other/{os.urandom(4).hex()}", b"x")

        def count_wan_bytes():
            return sum(deployment.get_status(name)["wan_bytes_sent"] for name in deployment.nodes)

        command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
        command += [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:delay_enter=600000"]
        tracer = subprocess.Popen([*command, "-p", str(deployment.processes["b1"].pid)])
        writer = threading.Thread(target=save_small_files)
        writer.start()
        try:
            time.sleep(4)
            require_condition(tracer.poll() is None, "strace has not attached to b1")
            deployment.run_setup("a1", "mv", "textures", "images", cwd=workspace)
            start_bytes = count_wan_bytes()
            result = deployment.run_cli("a1", "save", "-m", "Rename a directory", cwd=workspace)
            time.sleep(5)
            wan_bytes = count_wan_bytes() - start_bytes
        finally:
            is_finished.set()
            tracer.terminate()
            tracer.wait()
            writer.join()
        print(f"save exited with {result.returncode}; wan_bytes={wan_bytes}")
        require_condition(result.returncode in (0, 4), result.stderr)
        if wan_bytes > FILE_BYTES:
            yield f"a rename of files that every site has sent wan_bytes={wan_bytes}"


run_reproduction(find_faults)
