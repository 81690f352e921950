"""Starts and supervises a pool's processes on one machine."""
