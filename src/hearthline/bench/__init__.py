"""Load generator, adversaries, fault schedules and history checker."""
