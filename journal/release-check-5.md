# The independent check of release 0.5.0

The author of this check wrote none of the product. The [black-box check](../benchmarks/independent/README.md) lists the promises.
