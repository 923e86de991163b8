# Working files

## Problem

The workspace trusted metadata. Reproductions showed `sync` overwriting an edit made through a mapping, two swapped
files going unseen on Windows, and `sync` and `clone` spelling a directory differently. Links failed a save, and empty
directories vanished.

## Edits that change no metadata

Only the first write to a mapped page changes the times. On tmpfs, a page that was read first changes none at all.

| option | verdict |
|---|---|
| Hash every file in `status` | Reads the whole workspace. Not built. |
| Search `/proc/*/maps` and `/proc/*/fd` | Costs a walk of all processes, and misses other users and containers. Not built. |
| **Ask for a read lease, which the kernel refuses while there is a writer** | Chosen: three calls for each hashed file, none for an unchanged one. On Windows, an open that denies writing. |
| On tmpfs, never trust metadata | Every `status` would hash everything. |
| **On tmpfs, set the access time to a marker** | Chosen: `mmap` updates it, so only accessed files are hashed again. |

Whatever those miss, the hash before a replacement keeps. On Linux and macOS the old file is swapped out atomically and checked
again, because a program could open it between the check and the rename. Windows now compares the change time and the file
index. That needs one open for each file: a directory listing has them too, but NTFS updates it only when a writer closes.

A test that held a file open in the test process failed once among parallel tests, and passed alone: a child that another
thread was starting probably still had the descriptor. A separate process holds the file now.

## Durability

`syncfs` is replaced by one `fsync` for each file and directory, 32 at a time, after `sync_file_range` has started the
writes of the whole batch, so that they share journal commits. The executable bit used to be set after the sync; a power
loss could have turned that into an edit. A test checks the order of the calls with `strace`. No real power cut was tested.

## Empty directories

| option | verdict |
|---|---|
| A version at the directory's own path, with an attribute | Version 0.1.0 would write a file there, which blocks all later files below it. `x` against `x/y` would need an exception everywhere. |
| **An empty version `DIRECTORY/.deltastorekeep`** | Chosen. The server needs no change, and 0.1.0 creates the directory with a hidden file. |

Only a directory with no entries is new. If ignored files did not count, a `__pycache__` would bring back each directory that
someone else deleted. For the same reason, recovery removes the directories of a killed `sync`, and the state remembers
the ones that could not be removed.

## The case of directories

"As first created" depends on history, so two workspaces differ. "As the newest version" needs times, which a tag lacks.
"As the first file" lets one stray save rename a directory. The majority depends on the versions alone and is stable.
The state lists the names on disk that are known to differ from a version's, so any other difference is the user's rename.

I assumed that a direct rename changes the case everywhere. Under Wine it succeeded and changed nothing, as POSIX
demands for two names of one file; only a check after the rename showed it. Case-insensitive volumes now rename in
two steps, with a durable intent. A run on exFAT through FUSE kept modes and links, and changed the case.

## Ignore files

The `ignore` crate expands braces and rejects patterns that git accepts, and splitting lines at CR turned the common
`Icon\r\r` into `Icon`. `gix-ignore` replaces it, and a test compares 32 pattern files with `git ls-files`.

## Wildcards on Windows

The `wild` crate expands every argument, messages too, and reads `[1]` as a class: `rm tile[1].png` would remove
`tile1.png`. The workspace expands only `*` and `?`, only in paths, and against its own files, so that deleted ones match.

## The exit on Windows

Clones of 20 files under Wine 8.0, eight at a time on a busy 32-core machine. The builds of one run alternated.

| run | exit | hung or crashed after success |
|---|---|---|
| 1 | 0.1.0: `shutdown_background` | 4 of 400 |
| 2 | new code, `shutdown_background` | 1 of 1,000 |
| 2 | new code, runtime left running | 1 of 1,000 |
| 2 | new code, runtime joined | 0 of 1,000 |
| 3 | 0.1.0 | 3 of 700 |
| 3 | new code, runtime joined | 1 of 700 |

I had guessed that only threads in the middle of their own exit were at fault, but leaving the runtime alone hung too. Joining
it looked like a fix by chance: the hashing and syncing threads remain. `ExitProcess` stops all threads and then runs exit
code, so the client now flushes its output and calls `TerminateProcess`, which runs none.

That passed 400 runs, and I wrongly took it for the fix: under load, 1 clone in 600 still died of SIGSEGV. Wine terminates the other
threads with SIGQUIT, whose handler calls `pthread_exit`. In one core dump the signal had reached a thread that was already in glibc's
thread teardown. In another, `pthread_exit` had called into a `libgcc_s` that was not yet relocated. My first guess, the SIGKILL
timer of `wineserver`, ended no run. A C program with 32 threads and none of our code shows the same faults:

| state of the threads at `TerminateProcess` | signal or wrong exit status |
|---|---|
| just created, so starting or exiting | 12 of 772 |
| all started, some exiting | 0 of 772 |
| idle | 0 of 772 |
| joined | 0 of 772 |

A small clone ends before all 32 threads of the sync pool have started, and `shutdown_background` makes the runtime's threads exit
at the same time. So on Windows the client now waits for the start of the global pool and of the sync pool, and joins the runtime
for at most 2 s. I did not measure the three changes separately. Debug builds, clones of 2 files, load average 45 to 75:

| build | SIGSEGV after success |
|---|---|
| `TerminateProcess` alone | 6 of 3,460 |
| "Exit on Windows only when other threads are joined or idle", alternating with it | 0 of 3,460 |
| the same, in a second run | 0 of 5,784 |

The C program also showed an unrelated failure: Wine exited with 1 before `main`, with "failed to map the shared user data", which
`WINEDEBUG=-all` hides. That page has the fixed address 0x7ffe0000, Debian's Wine has no preloader to reserve it, and the randomized
heap of `wine64` starts above 0x7d000000. With one silent exit of the client, that made 2 failures in about 12,500 starts. Under
`setarch --addr-no-randomize` there was none in about 18,700.
