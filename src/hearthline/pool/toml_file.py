"""Conversion between Structs and commented TOML files."""

import difflib
import re
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar, get_args

import msgspec
import tomlkit
from tomlkit.items import Table

from hearthline.protocol.errors import HearthlineError

StructT = TypeVar("StructT", bound=msgspec.Struct)


def read_table(path: Path) -> dict[str, Any]:
    """Return the unvalidated content of the TOML file at `path`."""
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise HearthlineError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise HearthlineError(f"{path} is not UTF-8 text; save it as UTF-8") from error
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise HearthlineError(f"{path} is not valid TOML: {error}") from error


def convert_table(table: dict[str, Any], struct_type: type[StructT], source: str) -> StructT:
    """Validate `table`. An error starts with `source` and names the field."""
    try:
        return msgspec.convert(table, struct_type)
    except msgspec.ValidationError as error:
        message = explain_validation_error(error, struct_type)
        raise HearthlineError(f"{source}: {message}") from error


def explain_validation_error(error: msgspec.ValidationError, struct_type: type[Any]) -> str:
    """Return the message of `error`, with the closest valid name for an unknown field."""
    message = str(error).replace("`$.", "`")
    if unknown := re.search(r"unknown field `([^`]*)`", message):
        names = difflib.get_close_matches(unknown[1].lower(), set(_list_field_names(struct_type)))
        if names and names[0] == unknown[1]:
            return f"{message}; move it to the table that defines it"
        return f"{message}; rename it to `{names[0]}`" if names else f"{message}; remove it"
    if message.startswith(("Expected `int`, got `str`", "Expected `int`, got `float`")):
        return f"{message}; write only digits, without quotes, commas or a unit"
    if message.startswith("Expected `bool`"):
        return f"{message}; write true or false"
    if message.endswith("reward_unit`"):
        return (
            "`reward_unit` must be a name such as micro-USD, of 2 to 32 letters, digits and inner "
            "spaces or ._/- that starts with a letter"
        )
    return message


def _list_field_names(annotation: Any) -> Iterator[str]:
    if isinstance(annotation, type) and issubclass(annotation, msgspec.Struct):
        for field in msgspec.structs.fields(annotation):
            yield field.name
            yield from _list_field_names(field.type)
    for argument in get_args(annotation):
        yield from _list_field_names(argument)


def get_description(field: msgspec.structs.FieldInfo) -> str:
    """Return the description in the annotation of `field`, or an empty string."""
    metadata = [argument for argument in get_args(field.type) if isinstance(argument, msgspec.Meta)]
    return " ".join(meta.description for meta in metadata if meta.description)


def format_toml(struct: msgspec.Struct, heading: str) -> str:
    """Format `struct` as TOML, with each field's description as a comment."""
    document = tomlkit.document()
    for line in heading.splitlines():
        document.add(tomlkit.comment(line))
    document.add(tomlkit.nl())
    _add_fields(document, struct)
    return tomlkit.dumps(document)


def build_table(struct: msgspec.Struct) -> Table:
    """Return `struct` as a commented TOML table."""
    table = tomlkit.table()
    _add_fields(table, struct)
    return table


def _add_fields(table: Table | tomlkit.TOMLDocument, struct: msgspec.Struct) -> None:
    subtables: dict[str, Any] = {}
    for field in msgspec.structs.fields(struct):
        value = getattr(struct, field.name)
        if isinstance(value, msgspec.Struct):
            subtables[field.name] = build_table(value)
        elif isinstance(value, tuple) and value and isinstance(value[0], msgspec.Struct):
            subtables[field.name] = tomlkit.aot()
            subtables[field.name].extend(map(build_table, value))
        elif value not in (None, msgspec.UNSET):
            if description := get_description(field):
                table.add(tomlkit.comment(description))
            item = tomlkit.item(value)
            if isinstance(item, tomlkit.items.Array):
                item.multiline(len(item.as_string()) > 60)
            table.add(field.name, item)
    for name, subtable in subtables.items():
        table.add(name, subtable)
