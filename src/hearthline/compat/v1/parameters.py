"""Conversion of version 1 parameters, as pool.toml, the log and the records hold them."""

from collections.abc import Iterator, Mapping, MutableMapping
from copy import deepcopy
from typing import Any

import msgspec

from hearthline.compat.v4.parameters import Parameters, ScoringConfig

# Version 2 may lack these settings, or needs other values. All others keep their values.
_RETUNED_DEFAULTS: dict[str, object] = {
    "max_ticket_bits": 18,
    "hedge_delay_ms": 300,
    "drain_timeout_ms": 20_000,
}
_SCORING_DEFAULTS: dict[str, object] = {
    "mode": "bounded",
    "evaluation_budget": 40,
    "full_budget_update_count": 48,
    "min_z": 5,
    "min_score_percent": 10,
    "max_score_percent": 300,
    "max_divergence_percent": 300,
    "min_curvature_percent": 8,
    "min_agreement_percent": 65,
}


def has_removed_settings(table: Mapping[str, Any]) -> bool:
    """Return whether the parameters `table` has a setting that only version 1 defines."""
    return any(is_removed for _, _, _, is_removed in _list_retuned_settings(table))


def remove_obsolete_settings(table: MutableMapping[str, Any]) -> dict[str, Any]:
    """Delete the removed settings from `table`, and the retuned ones that have their old default.

    Return the values that the operator had chosen for removed settings.
    """
    dropped_values = {}
    for subtable, name, default, is_removed in list(_list_retuned_settings(table)):
        if subtable[name] == default:
            del subtable[name]
        elif is_removed:
            dropped_values[name] = subtable.pop(name)
    return dropped_values


def convert_parameters(table: dict[str, Any]) -> Parameters:
    """Return the version 2 form of the version 1 parameters `table`."""
    table = deepcopy(table)
    remove_obsolete_settings(table)
    return msgspec.convert(table, Parameters)


def _list_retuned_settings(table: Any) -> Iterator[tuple[Any, str, object, bool]]:
    """Yield (subtable, name, version 1 default, whether version 2 lacks it) per present setting."""
    for subtable, defaults, later_type in (
        (table, _RETUNED_DEFAULTS, Parameters),
        (table.get("scoring"), _SCORING_DEFAULTS, ScoringConfig),
    ):
        for name, default in defaults.items():
            if isinstance(subtable, dict) and name in subtable:
                yield subtable, name, default, name not in later_type.__struct_fields__
