"""Timing heuristics, outside consensus. Their entries can cost work or time, never a result."""

from hearthline.scheduler.scheduler import Scheduler

__all__ = ["Scheduler"]
