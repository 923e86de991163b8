# An import mishandled paths that differ only in case

A model tester found this in 0.3.0. A file stayed absent after git had deleted its duplicate. The file `BUILD` beside `build/` gave status 0 and trees that no clone could hold.

- **Cause.** An omitted path was forgotten, and only whole paths were compared.
- **Fix.** Each commit keeps its omitted files, and adds one once its path is free. A directory displaces a file.
- **Cost.** None.
- **Tests.** `a_colliding_path_is_left_out_only_while_it_collides`.
