"""Simulated workers: honest ones, and the cheaters that scoring must not pay."""
