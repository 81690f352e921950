"""Hearthline: the round coordinator of an open training pool."""
