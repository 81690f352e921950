# `NUMBA_DISABLE_JIT=1` gave wrong values, and a damaged numba cache stopped a node

- **Found by:** a tester who did not write the code.
- **How it showed:** With the variable, 1,869 of 2,048 unpacked values were wrong, and a validator's self-test passed. With an empty index file, a node printed only `Aborted!` at each start.
- **Cause:** As plain Python, the kernels overflow small integers. `compile_kernel` did not catch the `EOFError` of the cache.
- **Fix:** The kernels' module turns the compiler on again. After any failure, `compile_kernel` empties the function's index and compiles again.
- **Test:** `tests/protocol/test_kernel_compilation.py`
