"""The training procedure, its schedule, and the rules that stop a pool."""
