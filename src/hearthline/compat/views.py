"""Decodes stored rounds of any version into the live types.

A view of an earlier version is for display: its digests and signatures hold only for the stored
bytes.
"""

from collections.abc import Callable
from typing import Any, TypeVar

import msgspec

from hearthline.compat import v5
from hearthline.compat.conversion import convert_value
from hearthline.compat.v1 import views as version_1
from hearthline.compat.v1.views import Json, get_protocol_version
from hearthline.compat.v4 import records as version_4
from hearthline.protocol.committees.records import ValidatorResult
from hearthline.protocol.records import (
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    UpdateResult,
)

T = TypeVar("T")


class _UpdateFields(msgspec.Struct):
    standing: str | None = None  # a result has no version, but versions before 5 lack this


def decode_record(data: Json) -> RoundRecord:
    """Decode a stored record."""
    return _decode_view(data, RoundRecord, version_1.decode_record)


def decode_header(data: Json) -> RoundHeader:
    """Decode a stored header."""
    return _decode_view(data, RoundHeader, version_1.decode_header)


def decode_opening(data: Json) -> RoundOpening:
    """Decode a stored opening."""
    return _decode_view(data, RoundOpening, version_1.decode_opening)


def decode_challenge(data: Json) -> RoundChallenge:
    """Decode the stored challenge of a round from version 2 on, whose seed its audits need."""
    try:
        return msgspec.json.decode(data, type=RoundChallenge)
    except msgspec.ValidationError:
        frozen = msgspec.json.decode(data, type=version_4.RoundChallenge)
        return convert_value(frozen, RoundChallenge)


def decode_update_result(data: Json) -> UpdateResult:
    """Decode one stored element of `RoundBody.updates`."""
    if msgspec.json.decode(data, type=_UpdateFields).standing is None:
        return convert_value(version_1.decode_update_result(data), UpdateResult)
    return msgspec.json.decode(data, type=UpdateResult)


def decode_validator_result(data: Json) -> ValidatorResult:
    """Decode one stored element of `RoundBody.validators`."""
    try:
        return msgspec.json.decode(data, type=ValidatorResult)
    except msgspec.ValidationError:  # of version 1; the later ones have the same meaning
        return convert_value(version_1.decode_validator_result(data), ValidatorResult)


def _decode_view(data: Json, live_type: type[T], decode_frozen: Callable[[Json], Any]) -> T:
    if get_protocol_version(data) >= v5.VERSION:
        return msgspec.json.decode(data, type=live_type)
    return convert_value(decode_frozen(data), live_type)
