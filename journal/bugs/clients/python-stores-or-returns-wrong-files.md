# Python stored a link as a file, and omitted files

Models found these by reading the code. The tests are in `python/tests`.

| symptom | cause | fix | test |
|---|---|---|---|
| A renamed link became a regular file | `symbolic_link` was dropped also for unchanged content | A version as the source keeps it | `test_renamed_link_stays_a_link_unless_it_gets_new_content` |
| A `prefix` that names a file gave `[]` if a sibling was unreadable, and always in `compare_trees` | Only the directory of that name was read | The file is taken from the filtered reply | `test_prefix_can_be_a_file_whose_sibling_is_unreadable` |
| `compare_trees` omitted all outside a tag's prefix | Only the tag's includes were checked | Sides that cover different parts are refused | `test_tag_of_a_subdirectory_is_compared_only_within_it` |
