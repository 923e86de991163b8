# A save after `switch` was numbered before an earlier one

- **Found by** a model tester, on a real cluster.
- **Symptom.** Without a majority of sites and with a clock that was ahead, the second save got the lower number.
- **Cause.** `switch` replaced the state, with its list of unnumbered changes.
- **Fix.** The state keeps them by depot, until the next save there names them. Keeping them in `Numbering` is not enough: a `sync` that lists the heads drops each change without a head under the prefix, which is also how it forgets those that a restore has lost.
- **Test.** The scenario `branches/save_after_switch_is_numbered_before_earlier_save`.
