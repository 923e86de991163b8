# The page hid a change in a long line, and five smaller faults

**Found by** a model tester.

| symptom | cause | fix |
|---|---|---|
| A change near the end of a long line showed as two equal blocks | Only the first 2,000 characters were shown | The shown part starts before the first difference, and a button shows the whole line |
| Old data had no mark for 1.5 s or more | The mark waited for the check of the sites, or for its timeout | The view is "unconfirmed" until then |
| The history of an inherited file loaded every file of its branch | Renames are found in a version's change | A branch renames nothing, and one request tells whether the change is one |
| An inherited file was entirely added for a token that cannot read the source | A 403 counted as no base | It is unchanged. Any other hidden base is named as such |
| A purged shelved file's error had an internal path | The page showed the node's message | The page names the file |
| The keyboard's focus was lost, and the mark's reason cut off on a phone | `disabled`, the periodic refresh, and `nowrap` | `aria-disabled`, the focus moves to the equal new element, and the mark wraps |

**Tests.** The last six in `python/tests/test_web_page.py`, from `test_comparison_shows_the_changed_part_of_a_long_line` on. All failed before.
