"""Interprets a record's fields as plain text or as a conversation."""

import itertools
import json
import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from hearthline.model.corpus.documents import AmbiguousRow, InvalidRecordError, RejectedAnswerError
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.corpus.split_names import SPLIT_FIELDS
from hearthline.protocol.errors import HearthlineError

Message = dict[str, Any]

_CONVERSATION_LAYOUTS = (
    ("messages",),
    ("conversations",),
    ("conversation",),
    ("prompt", "completion"),
    ("prompt", "response"),
    ("instruction", "input", "output"),
    ("instruction", "context", "response"),
    ("question", "context", "answer"),
    ("question", "response"),
)
DETECTED_FIELDS = sum(_CONVERSATION_LAYOUTS, ("text",))
_OPTIONAL_FIELDS = frozenset({"input", "context"})
_MEDIA_FIELDS = ("image", "images", "audio", "audios", "video", "videos")
_CHOICE_FIELDS = ("choices", "options", "a", "choice_a", "option_a")  # or one column per choice
# Without these, a detected conversation would be another task.
_TASK_FIELDS = _OPTIONAL_FIELDS.union(("passage", "functions"), _CHOICE_FIELDS, _MEDIA_FIELDS)
_ANSWER_FIELDS = frozenset(layout[-1] for layout in _CONVERSATION_LAYOUTS if len(layout) > 1)
_SYSTEM_FIELDS = ("system", "system_prompt")
_CONTEXT_FIELDS = (*_SYSTEM_FIELDS, "history", "tools")
_LABEL_FIELDS = ("label", "kto_tag")  # of unpaired preference data in TRL and LLaMA-Factory
_ROLE_ALIASES = {
    **dict.fromkeys(("gpt", "chatgpt", "bot", "model", "ai"), "assistant"),
    **dict.fromkeys(("observation", "function", "function_response"), "tool"),
    "human": "user",
}
_ENCODED_VALUE_PATTERN = re.compile(r"""\s*"?(\[\s*[\[\]{"']|\{\s*\\?["'])""")
_ENCODED_MESSAGES_PATTERN = re.compile(
    r"""\s*\[\s*\{(
        \s*["'](role|content|from)["']
        | (?=.*["']role["']\s*:) .*["']content["']\s*:
        | (?=.*["']from["']\s*:) .*["']value["']\s*:
    )""",
    re.DOTALL | re.VERBOSE,
)
_STRING_PATTERN = re.compile(r"""(?:"((?:[^"\\]|\\.)*+)"?|'((?:[^'\\]|\\.)*+)'?)\s*(:?)""")
_MAX_LISTED_FIELD_COUNT = 20
_MEDIA_REASON = "a message has a part that is not text, such as an image"


class Conversation(NamedTuple):
    """Messages and tool schemas in the form that chat templates take."""

    messages: list[Message]
    tools: list[Any] | None
    needs_template: bool  # False if it was made from text fields


class Layout(NamedTuple):
    """The selected fields of a file's records."""

    fields: tuple[str, ...]
    has_answer: bool  # whether the last field answers the others


def _normalize_name(name: str) -> str:
    return name.strip().casefold()


def _find_field(record: dict[str, Any], field: str) -> str | None:
    """Return `field`, or else the only key of `record` that differs in case and padding."""
    if field in record:
        return field
    matches = [name for name in record if _normalize_name(name) == _normalize_name(field)]
    return matches[0] if len(matches) == 1 else None


def _find_filled_field(record: dict[str, Any], field: str) -> str | None:
    """Return `_find_field` if that has a value. "[]" is an empty list in a CSV cell."""
    name = _find_field(record, field)
    return name if name and record[name] and record[name] != "[]" else None


def _build_field_error(record: dict[str, Any], expected: str) -> InvalidRecordError:
    names = [name[:40] for name in record][:_MAX_LISTED_FIELD_COUNT]
    return InvalidRecordError(f"no field {expected}; select one of {names} with --field")


class RecordConverter:
    """Converts the records of one file. Without selected fields, its first record decides."""

    def __init__(self, options: CorpusOptions) -> None:
        self.used_fields: dict[str, None] = {}
        self.has_ignored_label = False
        self._read_names: set[str | None] = set()  # of the current record
        self._is_detected = not options.fields
        self._layout = _build_layout(options.fields) if options.fields else None
        if answer := options.answer_field:
            self._layout = Layout(
                (*(name for name in options.fields if name != answer), answer), True
            )

    def is_column_needed(self, name: str) -> bool:
        """Return whether `convert_record` may read the field `name`."""
        fields = (*DETECTED_FIELDS, *_TASK_FIELDS)
        if self._layout and not self._is_detected:
            fields = self._layout.fields
        needed_names = (
            *map(_normalize_name, fields),
            *_CONTEXT_FIELDS,
            *_LABEL_FIELDS,
            *SPLIT_FIELDS,
        )
        return _normalize_name(name) in needed_names

    def convert_record(self, record: Any) -> str | Conversation:
        """Return the content of `record`, or raise InvalidRecordError."""
        if isinstance(record, InvalidRecordError):
            raise record
        if not isinstance(record, dict):
            raise InvalidRecordError(f"expected an object, got {type(record).__name__}")
        self._read_names.clear()
        content = self.extract_content(record)
        if isinstance(record, AmbiguousRow) and not all(map(self._is_published, record)):
            raise InvalidRecordError(AmbiguousRow.REASON)
        if isinstance(content, Conversation):
            self._check_labels(record)
        return content

    def list_unused_fields(self, record: dict[str, Any]) -> list[str]:
        """Return the fields that `convert_record`, which has just read `record`, left out."""
        return [name for name in record if name and name not in self._read_names]

    def _is_published(self, name: str) -> bool:
        return name in self.used_fields or self._is_selected(name)

    def _is_selected(self, name: str) -> bool:
        fields = self._layout.fields if self._layout else ()
        return _normalize_name(name) in map(_normalize_name, fields)

    def extract_content(self, record: dict[str, Any]) -> str | Conversation:
        """Return the content of the selected fields of `record`, whatever its label is."""
        layout = self._layout = self._layout or _detect_layout(record)
        values = [self._read_selected_field(record, field) for field in layout.fields]
        values = _decode_message_lists(layout, values)
        if self._is_detected and layout.fields != ("text",):
            _check_omitted_fields(layout, record)
        needs_template = any(isinstance(value, list) for value in values)
        if not (needs_template or layout.has_answer) or not any(values):
            return _join_texts(values)
        for index, field in enumerate(layout.fields[: len(values) - layout.has_answer]):
            if _normalize_name(field) in _SYSTEM_FIELDS:
                if isinstance(values[index], str) and len(values) > 1 + layout.has_answer:
                    values[index] = ""  # `_add_context` adds it
                else:  # it has messages, or is the whole prompt
                    record = record | {_find_field(record, field) or field: ""}
        if layout.has_answer:
            messages = _exclude_from_loss(_build_prompt(values[:-1]))
            messages += _build_messages("assistant", values[-1])
        else:
            messages = _build_prompt(values)
        may_omit_text = self._is_detected and layout.has_answer and _get_text(record)
        if may_omit_text and not _is_rendering(_get_text(record), messages):
            raise InvalidRecordError(_describe_omitted_field("text"))
        return self._add_context(record, messages, needs_template)

    def _check_labels(self, record: dict[str, Any]) -> None:
        for field in _LABEL_FIELDS:
            if (name := _find_field(record, field)) and name not in self.used_fields:
                label = _normalize_name(str(record[name]))  # a CSV cell is always text
                self.has_ignored_label |= label not in ("true", "false", "none", "")
                if label == "false":
                    raise RejectedAnswerError(f"field {field!r} is false, which rejects the answer")
                if label in ("0", "0.0"):
                    raise HearthlineError(
                        f"field {field!r} is 0, which may reject the answer or be a class; "
                        "write false and true for the first, or rename the field"
                    )

    def _read_field(self, record: dict[str, Any], field: str) -> Any:
        name = _find_field(record, field)
        self._read_names.add(name)
        if name is None or record[name] in (None, "", []):
            return ""
        if isinstance(record[name], InvalidRecordError):
            raise record[name]
        self.used_fields[name] = None
        return record[name]

    def _read_selected_field(self, record: dict[str, Any], field: str) -> str | list[Any]:
        value = self._read_field(record, field)
        if _find_field(record, field) is None and field not in _OPTIONAL_FIELDS:
            raise _build_field_error(record, repr(field))
        if type(value) is int and self._layout and self._layout.has_answer:
            return str(value)  # such as the answer to an arithmetic question
        if not isinstance(value, str | list):
            raise InvalidRecordError(
                f"field {field!r} has type {type(value).__name__}, expected text or messages"
            )
        return value

    def _add_context(
        self, record: dict[str, Any], messages: list[Message], needs_template: bool
    ) -> Conversation:
        """Add the system prompt, Alpaca history and tools that are beside the selected fields."""
        if not needs_template and (history := self._read_field(record, "history")):
            turns = _convert_history(_decode_json(history, "field 'history'"))
            messages = _exclude_from_loss(turns) + messages
        elif self._is_detected and (name := _find_filled_field(record, "history")):
            raise HearthlineError(_describe_omitted_field(name))
        for field in _SYSTEM_FIELDS:
            is_used = messages[0]["role"] != "system" or self._is_selected(field)
            if is_used and (system := self._read_field(record, field)):
                messages = [_convert_message({"role": "system", "content": system}), *messages]
        tools = _decode_objects(self._read_field(record, "tools") or [], "field 'tools'")
        return Conversation(messages, tools or None, needs_template or bool(tools))


def _build_layout(fields: tuple[str, ...]) -> Layout:
    return Layout(fields, len(fields) > 1 and _normalize_name(fields[-1]) in _ANSWER_FIELDS)


def _detect_layout(record: dict[str, Any]) -> Layout:
    """Prefer a conversation to the field `text` only if that is a rendering of it."""
    text_field = _find_field(record, "text")
    text = record[text_field] if text_field else None
    for fields in _CONVERSATION_LAYOUTS:
        if all(_find_field(record, field) for field in set(fields) - _OPTIONAL_FIELDS):
            if not isinstance(text, str):
                return _build_layout(fields)
            content = RecordConverter(CorpusOptions(fields=fields)).extract_content(record)
            if not isinstance(content, str) and _is_rendering(_get_text(record), content.messages):
                return _build_layout(fields)
    if text_field is None:
        raise _build_field_error(record, "'text' or 'messages'")
    return _build_layout(("text",))


def _get_text(record: dict[str, Any]) -> str:
    text = record[name] if (name := _find_field(record, "text")) else None
    return _join_texts([text]).strip() if isinstance(text, str) else ""


def _is_rendering(text: str, messages: list[Message]) -> bool:
    """Return whether `text` has the last prompt and its answer; a passage has only the answer.

    A rendering can separate the fields of a prompt, so only the prompt's first line is compared.
    """
    prompt = next((item["content"] for item in reversed(messages) if item["role"] == "user"), "")
    parts = (prompt.strip().partition("\n")[0], messages[-1]["content"])
    return all(part.strip() in text for part in parts)


def _describe_omitted_field(name: str) -> str:
    return f"field {name!r} may belong to the prompt; name each field to publish with --field"


def _check_omitted_fields(layout: Layout, record: dict[str, Any]) -> None:
    """Raise if `record` has a field that is either part of the task or private."""
    for field in sorted(_TASK_FIELDS.difference(layout.fields)):
        if name := _find_filled_field(record, field):
            raise HearthlineError(_describe_omitted_field(name))


def _decode_message_lists(layout: Layout, values: list[Any]) -> list[Any]:
    """Decode message lists that are stored as text. A prompt with text stays text."""
    values = list(map(_decode_message_field, layout.fields, values))
    is_text = [
        isinstance(value, str) and value and not _ENCODED_MESSAGES_PATTERN.match(value)
        for value in values
    ]
    prompt_fields = layout.fields[: len(values) - layout.has_answer]
    text_fields = set(map(_normalize_name, itertools.compress(prompt_fields, is_text)))
    if layout.fields == ("text",):
        return values
    if layout.has_answer and text_fields.difference(_CONTEXT_FIELDS):
        *prompt, answer = values
        is_encoded = isinstance(answer, str) and answer and not is_text[-1]
        return (
            [*prompt, _decode_answer(layout.fields[-1], answer, prompt)] if is_encoded else values
        )
    return [
        _decode_json(value, f"field {field!r}") if value and not is_plain else value
        for field, value, is_plain in zip(layout.fields, values, is_text, strict=True)
    ]


def _decode_answer(field: str, answer: str, prompt: list[Any]) -> Any:
    """Decode a reply, or the dialogue of preference data or of a log.

    Any other dialogue may be the text that `prompt` asks for, unless it has keys with metadata.
    """
    keys = {double or single for double, single, colon in _STRING_PATTERN.findall(answer) if colon}
    has_metadata = keys > {"role", "content"} or keys > {"from", "value"}
    with suppress(InvalidRecordError):
        messages = _build_messages("assistant", items := _decode_json(answer, "the answer"))
        is_log = has_metadata and any(message["content"] in prompt for message in messages)
        if is_log or _normalize_name(field) == "chosen" or messages[0]["role"] == "assistant":
            return items
    if has_metadata:
        raise InvalidRecordError(
            f"field {field!r} is text with messages, whose other keys would be published; "
            "remove those, or store the messages as a list"
        )
    return answer


def _decode_message_field(field: str, value: Any) -> Any:
    """Decode JSON in a field such as `messages`; as text, its metadata would be published."""
    is_message_field = (_normalize_name(field),) in _CONVERSATION_LAYOUTS
    if not (is_message_field and isinstance(value, str) and _ENCODED_VALUE_PATTERN.match(value)):
        return value
    if not isinstance(messages := _decode_json(value, f"field {field!r}"), list):
        raise InvalidRecordError(f"field {field!r} is JSON, but not a list of messages")
    return messages


def _exclude_from_loss(messages: list[Message]) -> list[Message]:
    return [message | {"weight": 0} for message in messages]


def _join_texts(texts: Iterable[Any]) -> str:
    return "\n\n".join(filter(None, texts)).replace("\r\n", "\n")


def _build_prompt(values: list[str | list[Any]]) -> list[Message]:
    if all(isinstance(value, str) for value in values):
        if not (text := _join_texts(values)).strip():
            raise InvalidRecordError("the prompt is blank")
        return _build_messages("user", text)
    return [message for value in values if value for message in _build_messages("user", value)]


def _build_messages(role: str, value: str | list[Any]) -> list[Message]:
    items = value if isinstance(value, list) else [{"role": role, "content": value}]
    return list(map(_convert_message, items))


def _convert_history(history: Any) -> list[Message]:
    if not isinstance(history, list) or not all(
        isinstance(pair, list) and len(pair) == 2 for pair in history
    ):
        raise InvalidRecordError("field 'history' is not a list of [prompt, answer] pairs")
    return [
        _convert_message({"role": role, "content": content})
        for pair in history
        for role, content in zip(("user", "assistant"), pair, strict=True)
    ]


def _convert_message(item: Any) -> Message:
    """Convert a message of the Hugging Face, OpenAI or ShareGPT format to the first of these."""
    item = _decode_json(item, "a message")
    message = dict(item) if isinstance(item, dict) else {}
    role = message.pop("role", None) or message.pop("from", None)
    content = message.pop("content", None)
    content = message.pop("value", None) if content is None else content
    calls = message.pop("tool_calls", None) or message.pop("function_call", None)
    if role == "function_call":
        role, content, calls = "assistant", None, content
    if isinstance(content, list):
        content = "".join(map(_get_part_text, content))
    if not (isinstance(role, str) and role.strip() and isinstance(content, str | None)) or (
        content is None and not calls
    ):
        raise InvalidRecordError("a message needs 'role' and 'content' as text")
    if any(map(message.get, _MEDIA_FIELDS)):
        raise InvalidRecordError(_MEDIA_REASON)
    if calls:
        message["tool_calls"] = list(map(_convert_call, _decode_objects(calls, "a tool call")))
    role = _normalize_name(role)
    return {"role": _ROLE_ALIASES.get(role, role), "content": _join_texts([content])} | message


def _get_part_text(part: Any) -> str:
    text = part.get("text") if isinstance(part, dict) else part
    # A table can give every part the key "text".
    is_media = isinstance(part, dict) and not text and "text" not in str(part.get("type", "text"))
    if is_media or not isinstance(text, str):
        raise InvalidRecordError(_MEDIA_REASON)
    return text


def _convert_call(call: dict[str, Any]) -> dict[str, Any]:
    function = call.get("function", call)
    if not (isinstance(function, dict) and isinstance(function.get("name"), str)):
        raise InvalidRecordError("a tool call has no function name")
    arguments = _decode_json(function.get("arguments") or {}, "the arguments of a tool call")
    outer = call if "function" in call else {}
    return {"type": "function"} | outer | {"function": function | {"arguments": arguments}}


def _decode_objects(value: Any, description: str) -> list[dict[str, Any]]:
    value = _decode_json(value, description)
    items = [
        _decode_json(item, description) for item in (value if isinstance(value, list) else [value])
    ]
    if not all(isinstance(item, dict) for item in items):
        raise InvalidRecordError(f"{description} is not a list of objects")
    try:
        json.dumps(items)
    except TypeError as error:  # such as a date, whose original text a Parquet file has lost
        raise InvalidRecordError(f"{description}: {error}; store that value as text") from error
    return items


def _decode_json(value: Any, description: str) -> Any:
    """Decode `value` if it is text, which is how CSV and many data sets store nested values."""
    try:
        return json.loads(value, strict=False) if isinstance(value, str) else value
    except ValueError as error:
        raise InvalidRecordError(f"{description} is text that is not valid JSON") from error
