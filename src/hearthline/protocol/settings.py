"""Annotations from which the validation and the documentation of a setting derive."""

from msgspec import Meta


def describe_setting(description: str, minimum: int = 1, maximum: int = 2**40) -> Meta:
    """Return the annotation of an integer setting from `minimum` to `maximum`, inclusive."""
    return Meta(description=description, ge=minimum, le=maximum)
