"""The hearthline command."""
