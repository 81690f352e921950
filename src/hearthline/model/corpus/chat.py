"""Renders a conversation, and finds its answers in the rendered text.

Few chat templates mark the answers, and many render a turn differently once later turns follow.
So an answer is located by rendering the conversation again with a placeholder in its place.
"""

import difflib
import itertools
import json
import re
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from typing import Any

from jinja2 import TemplateSyntaxError

from hearthline.model.corpus.documents import Document, DocumentKind, InvalidRecordError
from hearthline.model.corpus.records import Conversation, Message
from hearthline.model.library_errors import summarize_error
from hearthline.protocol.errors import HearthlineError

MAX_MESSAGE_COUNT = 512  # each answer costs one rendering of the whole conversation

_PLACEHOLDER, _ANCHOR = "\ue000", "\ue001"  # private-use characters
_BASIC_KEYS = {"role", "content", "weight", "tool_calls", "tool_call_id"}
_KNOWN_ROLES = {"system", "developer", "user", "assistant", "tool"}
_MIN_MISSPELLING_SIMILARITY = 0.75  # of "usre" to "user"
_REASONING_KEYS = ("reasoning_content", "reasoning", "thinking")
_CHECKED_LENGTH = 40  # characters of each message that must appear in the rendered text
_MAX_CALL_SUFFIX_LENGTH = 80  # characters from a tool call's last argument to the end of its turn


def _count_common_prefix(first: str, second: str) -> int:
    low, high = 0, min(len(first), len(second))
    while low < high:
        middle = (low + high + 1) // 2
        low, high = (middle, high) if first[low:middle] == second[low:middle] else (low, middle - 1)
    return low


def _list_texts(message: Message) -> list[str]:
    calls = [call["function"] for call in message.get("tool_calls", ())]
    encoded = (json.dumps([call["name"], call["arguments"]], sort_keys=True) for call in calls)
    return [message["content"], *encoded]


def _is_rendered(part: str, text: str) -> bool:
    """Return whether `text` has `part`, which a template may strip and encode as JSON."""
    part = part.strip()
    return part in text or json.dumps(part, ensure_ascii=False)[1:-1] in text


def _list_edits(messages: list[Message], last_answer_index: int, text: str) -> Iterator[str]:
    """Yield what the rendered `text` lacks of the content and the reasoning of `messages`."""
    for index, message in enumerate(messages):
        reasoning, _, content = message["content"].rpartition("</think>")
        parts = [reasoning.rpartition("<think>")[2], *map(message.get, _REASONING_KEYS)]
        if not all(_is_rendered(part, text) for part in parts if isinstance(part, str)):
            if index == last_answer_index:
                raise InvalidRecordError(
                    "the chat template omits the reasoning of the last answer; remove that, or "
                    "use --chat-template"
                )
            yield "Conversations in which the chat template omits the reasoning of earlier turns"
        if not _is_rendered(content, text):
            yield "Conversations in which the chat template edits a message"


class ChatRenderer:
    """Applies `template`, or else the chat template of the transformers `tokenizer`."""

    def __init__(self, tokenizer: Any, template: str | None) -> None:
        self._tokenizer = tokenizer
        self._template = template
        added = (token for token in tokenizer.added_tokens_decoder.values() if token.special)
        self._special_tokens = sorted({*map(str, added), *tokenizer.all_special_tokens})

    def render_conversation(self, conversation: Conversation) -> Document:
        """Return `conversation` as a document, or raise InvalidRecordError."""
        messages, kind = conversation.messages, DocumentKind.CONVERSATION
        if len(messages) > MAX_MESSAGE_COUNT:
            raise InvalidRecordError(f"the conversation has over {MAX_MESSAGE_COUNT} messages")
        turns = {index: item for index, item in enumerate(messages) if item["role"] != "system"}
        content = "\n".join(text for turn in turns.values() for text in _list_texts(turn))
        answers = {index: turn for index, turn in turns.items() if turn["role"] == "assistant"}
        if not answers:
            answers, kind = turns, DocumentKind.UNANSWERED
        indexes = [
            index
            for index, answer in answers.items()
            if answer.get("weight") != 0 and any(map(str.strip, _list_texts(answer)))
        ]
        if not indexes:
            raise InvalidRecordError("the answer is blank")
        has_template = bool(self._template or self._tokenizer.chat_template)
        basic_content = ""
        changes = []
        for role in sorted(
            {message["role"][:_CHECKED_LENGTH] for message in messages} - _KNOWN_ROLES
        ):
            if matches := difflib.get_close_matches(
                role, _KNOWN_ROLES, 1, _MIN_MISSPELLING_SIMILARITY
            ):
                raise InvalidRecordError(f"unknown role {role!r}; did you mean {matches[0]!r}?")
            changes.append(f"Conversations with the role {role!r}, which is not an answer")
        if has_template:
            text = self._render_messages(messages, conversation.tools)
            self._check_rendering(conversation, text)
            changes += _list_edits(messages, indexes[-1], text)
            extra_texts = []
            for key in sorted({key for message in messages for key in message} - _BASIC_KEYS):
                values = [str(message[key]) for message in messages if message.get(key)]
                if self._is_key_rendered(conversation, key, text):
                    extra_texts += values
                elif values:
                    changes.append(
                        f"Conversations whose message key {key!r:.40} the chat template omits"
                    )
            if extra_texts:
                basic_content, content = content, "\n".join([content, *extra_texts])
            verbatim = self._locate_verbatim_messages(conversation, indexes, text)
            spans = []
            for index in indexes:
                start, end = verbatim.get(index) or self._locate_message(conversation, index, text)
                spans.append((start, self._find_turn_end(messages[index : index + 2], text, end)))
                if messages[index].get("tool_calls") and messages[index]["content"].strip():
                    spans += self._locate_moved_content(conversation, index, text, end)
        elif conversation.needs_template:
            raise HearthlineError("the model has no chat template; give one with --chat-template")
        else:
            texts = [message["content"].rstrip() for message in messages]
            text = "\n\n".join(texts)
            ends = {index: len("\n\n".join(texts[: index + 1])) for index in indexes}
            spans = [(end - len(texts[index]), end) for index, end in ends.items()]
        # The end token is added only where nothing else would teach the model to stop.
        is_open = not text[spans[-1][1] :].strip() and not text.rstrip().endswith(
            tuple(self._special_tokens)
        )
        return Document(
            text,
            not has_template,
            is_open,
            kind,
            tuple(spans),
            content,
            basic_content,
            tuple(dict.fromkeys(changes)),
        )

    def _render_messages(self, messages: list[Message], tools: list[Any] | None = None) -> str:
        try:
            text: str = self._tokenizer.apply_chat_template(
                messages, tools=tools, chat_template=self._template, tokenize=False
            )
        except TemplateSyntaxError as error:
            message = f"the chat template is invalid at line {error.lineno}: {error.message}"
            raise HearthlineError(message) from error
        except Exception as error:  # a template is a program, which can raise anything
            reason = f"the chat template failed: {summarize_error(error)}"
            raise InvalidRecordError(reason) from error
        return text

    @cached_property
    def _probe_text(self) -> str:
        """A rendered question whose answer is the placeholder."""
        question = {"role": "user", "content": "?"}
        with suppress(InvalidRecordError):
            return self._render_messages([question, {"role": "assistant", "content": _PLACEHOLDER}])
        return _PLACEHOLDER

    @cached_property
    def _delimiters(self) -> list[str]:
        """The special tokens with which the template separates turns."""
        return [token for token in self._special_tokens if token in self._probe_text]

    @cached_property
    def _turn_end_pattern(self) -> re.Pattern[str]:
        ends = [*self._special_tokens, self._probe_text.partition(_PLACEHOLDER)[2].strip()]
        choices = "|".join(map(re.escape, filter(None, ends)))
        return re.compile(f"({choices})({re.escape(self._tokenizer.eos_token or '')})?")

    def _check_rendering(self, conversation: Conversation, text: str) -> None:
        """Many templates silently omit tools, tool calls, system prompts or unknown roles."""
        if conversation.tools and self._render_messages(conversation.messages) == text:
            raise InvalidRecordError("the chat template omits the tools; use --chat-template")
        for message in conversation.messages:
            for token in self._delimiters:
                if any(token in part for part in _list_texts(message)):
                    raise InvalidRecordError(f"a message contains the special token {token}")
            # Templates may drop the reasoning of earlier turns, and encode tool results as JSON.
            ending = message["content"].rpartition("</think>")[2].strip()[-_CHECKED_LENGTH:]
            if not _is_rendered(ending, text):
                raise InvalidRecordError(
                    f"the chat template omits a message whose role is {message['role']!r:.40}"
                )

    def _is_key_rendered(self, conversation: Conversation, key: str, text: str) -> bool:
        """Return whether `text` depends on the messages' `key`, such as their reasoning."""
        messages = conversation.messages
        reduced = [{name: item[name] for name in item if name != key} for item in messages]
        with suppress(InvalidRecordError):
            return self._render_messages(reduced, conversation.tools) != text
        return True

    def _locate_verbatim_messages(
        self, conversation: Conversation, indexes: list[int], text: str
    ) -> dict[int, tuple[int, int]]:
        """Locate all plain messages in one rendering, unless the template edits them."""
        messages = list(conversation.messages)
        indexes = [index for index in indexes if messages[index].keys() == {"role", "content"}]
        if len(indexes) < 2:
            return {}
        for index in indexes:
            messages[index] = messages[index] | {"content": _PLACEHOLDER}
        first, *pieces = self._render_messages(messages, conversation.tools).split(_PLACEHOLDER)
        if len(pieces) != len(indexes) or not text.startswith(first):
            return {}
        spans, start = {}, len(first)
        for index, piece in zip(indexes, pieces, strict=True):
            content = conversation.messages[index]["content"]
            content = content if text.startswith(content + piece, start) else content.strip()
            if not text.startswith(content + piece, start):
                return {}
            spans[index] = start, start + len(content)
            start += len(content) + len(piece)
        return spans

    def _locate_message(self, conversation: Conversation, index: int, text: str) -> tuple[int, int]:
        """Return the range of `text` that the model generates for message `index`."""
        messages, tools = conversation.messages, conversation.tools
        message, before, after = messages[index], messages[:index], messages[index + 1 :]
        blank: Message = {key: message[key] for key in ("role", "name") if key in message}
        blank["content"] = _PLACEHOLDER
        if calls := message.get("tool_calls"):
            start = self._find_call_start(conversation, index, blank, text)
            # The results that follow may need the calls, so only their arguments are replaced.
            function = calls[-1]["function"] | {"arguments": {_PLACEHOLDER: _PLACEHOLDER}}
            changed = message | {"tool_calls": [*calls[:-1], calls[-1] | {"function": function}]}
            other = self._render_messages([*before, changed, *after], tools)
        else:
            other = self._render_messages([*before, blank, *after], tools)
            start = _count_common_prefix(text, other)
        end = len(text) - _count_common_prefix(text[::-1], other[::-1])
        if end <= start:
            raise InvalidRecordError("the chat template omits an answer or a tool call")
        return start, end

    def _find_call_start(
        self, conversation: Conversation, index: int, blank: Message, text: str
    ) -> int:
        """Return where `text` departs from a rendering with `blank` in place of message `index`.

        That rendering lacks the call's results, which can change any earlier turn. So only the
        text after the previous message's content is compared.
        """
        messages, tools = conversation.messages, conversation.tools
        before = [*messages[:index]]
        before[-1:] = [message | {"content": _ANCHOR} for message in before[-1:]]
        later = itertools.dropwhile(lambda message: message["role"] != "user", messages[index:])
        actual = self._render_messages([*before, *messages[index:]], tools).rpartition(_ANCHOR)[2]
        other = self._render_messages([*before, blank, *later], tools).rpartition(_ANCHOR)[2]
        is_merged = index and "tool_calls" in before[-1] and other.lstrip().startswith(_PLACEHOLDER)
        if is_merged or not text.endswith(actual):
            raise InvalidRecordError("the chat template hides where a tool call starts")
        return len(text) - len(actual) + _count_common_prefix(actual, other)

    def _locate_moved_content(
        self, conversation: Conversation, index: int, text: str, call_end: int
    ) -> list[tuple[int, int]]:
        """Return the range of the content of message `index`, if it follows the calls' results."""
        messages = list(conversation.messages)
        messages[index] = messages[index] | {"content": _PLACEHOLDER}
        other = self._render_messages(messages, conversation.tools)
        start = _count_common_prefix(text, other)
        end = len(text) - _count_common_prefix(text[::-1], other[::-1])
        return [(start, end)] if call_end <= start < end else []

    def _find_turn_end(self, messages: list[Message], text: str, end: int) -> int:
        """Move `end`, the end of the first of `messages`, past the token that closes its turn."""
        calls, after = messages[0].get("tool_calls"), messages[1:]
        if match := self._turn_end_pattern.search(text, end):
            gap = text[end : match.start()]
            is_call_suffix = calls and len(gap) <= _MAX_CALL_SUFFIX_LENGTH
            has_next_turn = after and after[0]["content"] and after[0]["content"] in gap
            if not gap.strip() or (is_call_suffix and not has_next_turn):
                return match.end()
        return end if after else len(text)
