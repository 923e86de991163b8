"""Beside a running `sync`, `status` exits with 0 and lists files as modified that nobody has edited.

Trigger: `status` starts while `sync` has the workspace, and scans the files after `sync` has written them. The
script repeats both for at most 60 s. The control runs them in turn.
"""

import threading
import time

from artist_support import DEPOT, IS_CONTROL, create_users, run_reproduction

FILE_COUNT, ROUND_COUNT_MAX, TIMEOUT_S = 200, 150, 60


def check_promise(cluster):
    artist, colleague = create_users(cluster)
    colleague.run_cli("init", DEPOT)
    for text in ("first", "second"):
        for index in range(FILE_COUNT):
            colleague.write_file(f"directory-{index % 20}/file-{index}.txt", f"{text} {index}\n")
        colleague.run_cli("save", "-m", text, is_quiet=True)
    artist.clone_depot()
    deadline, status_count, false_paths = time.time() + TIMEOUT_S, 0, []
    for round_index in range(ROUND_COUNT_MAX):
        arguments = ("sync", "--change", 1 + round_index % 2)
        thread = threading.Thread(
            target=lambda: artist.run_cli(*arguments, statuses=None, is_quiet=True)
        )
        thread.start()
        if IS_CONTROL:
            thread.join()
        time.sleep(round_index % 10 * 0.002)
        while True:
            false_paths += [
                file["path"] for file in artist.get_json("status", statuses=None).get("files", [])
            ]
            status_count += 1
            if not thread.is_alive():
                break
        if false_paths or time.time() > deadline:
            break
    assert artist.get_json("status")["files"] == []
    print("expected: no status lists a file, since nobody edits one")
    print(
        f"actual:   {len(false_paths)} listed paths in {status_count} runs, such as {false_paths[:3]}"
    )
    return not false_paths


run_reproduction(check_promise)
