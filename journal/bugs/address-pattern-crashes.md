# An unusable address pattern gave HTTP 500 or a traceback

**Found by** a tester who did not write the code, with `[[:alphanum:]]+` and `a{99999999999}`.

**Cause.** Patterns were validated with `re` and matched with `regex`, whose syntax differs. `re` can also raise
`OverflowError`.

**Fix.** `init`, `pool set` and `pool apply` also compile a new pattern with `regex`; the first fix missed `init`. For one
that is already stored, the coordinator refuses each address and names the parameter. `Parameters` keeps `re`, so that
stored logs decode.

**Cost.** None.

**Test.** `test_unusable_address_pattern_is_refused` and `test_init_refuses_an_unusable_address_pattern` in
`tests/operations/test_command_checks.py`.
