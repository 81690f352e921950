"""Colluding validators: one adversary that knows all of its validators and workers."""
