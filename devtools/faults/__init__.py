"""Faults that need root on Linux, random fault scenarios, and floods."""
