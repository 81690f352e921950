"""Typed HTTP clients with failover, for every role and for users."""
