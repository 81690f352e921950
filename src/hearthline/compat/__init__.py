"""Reads what earlier releases stored. Live rules never import it."""
