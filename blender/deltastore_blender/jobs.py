"""Runs jobs one at a time, without blocking the user interface.

A job is a generator on the main thread. It yields the arguments of a command, and gets its result.
"""

from collections import deque
from collections.abc import Generator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

import bpy

from .commands import CommandError, Result, run_command
from .open_file import OpenFile
from .preferences import get_preferences

Steps = Generator[list[str], Result, None]

POLL_INTERVAL_S = 0.02


@dataclass
class Job:
    file: OpenFile
    label: str
    steps: Steps
    program: str
    command: Future[Result] | None = None


queue: deque[Job] = deque()
# Blender's interpreter refuses new tasks of an executor only after it has unregistered the add-ons.
executor = ThreadPoolExecutor(max_workers=1)


def get_running_label() -> str | None:
    return queue[0].label if queue else None


def start_job(file: OpenFile, label: str, steps: Steps) -> None:
    """Without a window there are no timers, so there it returns after the job has ended."""
    queue.append(Job(file, label, steps, bpy.path.abspath(get_preferences().program)))
    if len(queue) > 1:
        return
    if bpy.app.background:
        finish_jobs()
    elif not bpy.app.timers.is_registered(poll_jobs):
        bpy.app.timers.register(poll_jobs, persistent=True)


def advance_job(job: Job) -> None:
    """Wait for the running command of job, and start its next one."""
    has_ended = True
    try:
        arguments = job.steps.send(job.command.result()) if job.command else next(job.steps)
        job.command = executor.submit(run_command, job.program, job.file.root, arguments)
        has_ended = False
    except StopIteration:
        pass
    # Blender's operators fail with RuntimeError.
    except (CommandError, OSError, RuntimeError) as error:
        job.file.notice, job.file.has_failed = str(error), True
    finally:
        if has_ended:
            queue.popleft()


def finish_jobs() -> None:
    while queue:
        advance_job(queue[0])


def poll_jobs() -> float | None:
    while queue and (queue[0].command is None or queue[0].command.done()):
        advance_job(queue[0])
        redraw_windows()
    return POLL_INTERVAL_S if queue else None


def redraw_windows() -> None:
    for window in bpy.context.window_manager.windows:
        for area in window.screen.areas:
            for region in area.regions:
                if (area.type, region.type) == ("VIEW_3D", "UI"):
                    region.tag_redraw()
        # The status bar is no area of the screen.
        window.workspace.status_text_set_internal(None)
