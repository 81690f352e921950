import datetime
import json

import pyarrow.parquet
import pytest

from hearthline.protocol.errors import HearthlineError
from tests.support.corpus import (
    CHAT_TEMPLATE,
    build_chat,
    load_documents,
    load_tokenizer,
    write_json_lines,
)

QUESTION, ANSWER = build_chat("Q", "A")
SYSTEM = {"role": "system", "content": "S"}
LAYOUTS = {
    "messages": {"messages": [SYSTEM, QUESTION, ANSWER | {"role": " Assistant"}]},
    "encoded": {"messages": json.dumps([SYSTEM, QUESTION, ANSWER])},
    "parts": {
        "messages": [SYSTEM, QUESTION | {"content": [{"type": "text", "text": "Q"}]}, ANSWER]
    },
    "sharegpt": {
        "system": "S",
        "conversations": [{"from": "human", "value": "Q"}, {"from": "gpt", "value": "A"}],
    },
    "message lists": {"prompt": [SYSTEM, QUESTION], "completion": [ANSWER]},
    "completion": {"system": "S", "prompt": "Q", "completion": "A"},
    "alpaca": {"system": "S", "instruction": "Q", "input": "", "output": "A", "text": "Q: A"},
}


def render_file(path, template=CHAT_TEMPLATE, **options):
    """Return the tokenized documents, with the scored text in « » and `$` for the end token."""
    tokenizer = load_tokenizer(template)
    return [
        "".join(
            f"«{part.text}»" if part.is_scored else part.text
            for part in tokenizer.describe_tokens(tokens)
        ).replace("<|endoftext|>", "$")
        for tokens in tokenizer.encode_documents(load_documents(path, template, **options)[0])
    ]


@pytest.fixture
def render_record(tmp_path):
    return lambda record, *arguments, **options: render_file(
        write_json_lines(tmp_path / "data.jsonl", [record]), *arguments, **options
    )[0]


@pytest.mark.parametrize("name", LAYOUTS)
def test_layouts_give_the_same_conversation_with_only_the_answer_scored(render_record, name):
    assert render_record(LAYOUTS[name]) == "[system]S$[user]Q$[assistant]«A$»"


def test_answers_are_found_although_their_text_repeats(render_record):
    messages = [
        *build_chat("yes", "yes"),
        QUESTION,
        ANSWER | {"weight": 0},
        *build_chat("yes", "é"),
    ]
    assert render_record({"messages": messages}) == (
        "[user]yes$[assistant]«yes$»[user]Q$[assistant]A$[user]yes$[assistant]«é$»"
    )


def test_template_may_rewrite_earlier_turns_and_need_no_special_token(render_record):
    template = (
        "{% for m in messages %}{{ m.role }}: "
        "{{ m.content if loop.last else m.content.split('</think>')[-1] }}|{% endfor %}"
    )
    messages = [*build_chat("Q", "<think>a</think>A"), *build_chat("R", "<think>b</think>B")]
    assert render_record({"messages": messages}, template) == (
        "user: Q|assistant: «A|»user: R|assistant: «<think>b</think>B|$»"
    )


def test_tokenizer_without_offsets_gives_the_same_mask(render_record, monkeypatch):
    monkeypatch.setattr(load_tokenizer(CHAT_TEMPLATE), "_backend", None)
    assert render_record(LAYOUTS["messages"]) == "[system]S$[user]Q$[assistant]«A$»"


def test_only_message_lists_need_a_template(render_record):
    record = {"problem": "Q", "solution": "A"}
    assert render_record(record, None, fields=("problem",), answer_field="solution") == "Q\n\n«A$»"
    with pytest.raises(HearthlineError, match=r"data.jsonl, line 1: .*--chat-template"):
        render_record(LAYOUTS["messages"], None)


def test_unrelated_text_field_keeps_a_conversation_private(render_record):
    assert render_record({"text": "public", "messages": [QUESTION, ANSWER]}) == "«public$»"


def test_tools_and_calls_are_equal_in_json_and_parquet(tmp_path):
    records = [
        {
            "tools": [{"name": name}],
            "messages": [
                QUESTION,
                {
                    "role": "assistant",
                    "tool_calls": [{"function": {"name": name, "arguments": {key: 1}}}],
                },
                {"role": "tool", "content": "result"},
                ANSWER,
            ],
        }
        for name, key in (("f", "x"), ("g", "y"))
    ]
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), tmp_path / "data.parquet")
    texts = render_file(write_json_lines(tmp_path / "data.jsonl", records))
    assert texts == render_file(tmp_path / "data.parquet")
    assert texts[0] == (
        '[tools][{"name": "f"}][user]Q$[assistant]«f({"x": 1})$»[tool]result$[assistant]«A$»'
    )


@pytest.mark.parametrize(
    ("record", "reason"),
    [
        (LAYOUTS["messages"], "omits a message whose role is 'system'"),
        ({"messages": [QUESTION, ANSWER], "tools": [{"name": "f"}]}, "omits the tools"),
        ({"messages": [QUESTION, ANSWER | {"tool_calls": [{"name": "f"}]}]}, "omits an answer"),
        ({"messages": build_chat("Q<|endoftext|>")}, "contains the special token"),
        ({"prompt": "Q", "completion": " "}, "the answer is blank"),
    ],
)
def test_conversation_that_would_lose_its_meaning_is_unusable(render_record, record, reason):
    template = (
        "{% for m in messages if m.role != 'system' %}{{ m.content }}<|endoftext|>{% endfor %}"
    )
    with pytest.raises(HearthlineError, match=reason):
        render_record(record, template)


def build_call(arguments):
    call = {"function": {"name": "f", "arguments": arguments}}
    return {"role": "assistant", "content": "", "tool_calls": [call]}


@pytest.mark.parametrize(
    "record",
    [
        {"prompt": [*build_chat("Q", "wrong"), QUESTION], "completion": [ANSWER]},
        {"history": [["Q", "wrong"]], "instruction": "Q", "output": "A"},
    ],
)
def test_answers_inside_the_prompt_are_not_scored(render_record, record):
    assert render_record(record) == "[user]Q$[assistant]wrong$[user]Q$[assistant]«A$»"


def test_tool_results_are_not_scored_if_later_turns_change_earlier_ones(render_record):
    reasoning = (
        "{{ '<think>' if message.role == 'assistant' "
        "and 'user' not in messages[loop.index:] | map(attribute='role') }}"
    )
    template = CHAT_TEMPLATE.replace("{{ message.content }}", reasoning + "{{ message.content }}")
    step = [build_call({"x": 1}), {"role": "tool", "content": "result"}]
    messages = [QUESTION, *step, *step, ANSWER, QUESTION, ANSWER]
    text = render_record({"messages": messages}, template)
    assert text.count('[assistant]«f({"x": 1})$»[tool]result$') == 2


@pytest.mark.parametrize(("field", "answer"), [("input", "response"), ("context", "output")])
def test_detection_drops_no_part_of_the_task(tmp_path, field, answer):
    records = [{"instruction": "Q", field: text, answer: "A"} for text in ("", "passage")]
    path = write_json_lines(tmp_path / "data.jsonl", records)
    with pytest.raises(HearthlineError, match=f"line 2: field '{field}' may belong to the prompt"):
        render_file(path)
    assert "passage" in render_file(path, fields=tuple(records[0]))[1]


def test_answer_that_resembles_messages_stays_text(render_record):
    text = json.dumps([QUESTION, ANSWER])
    assert render_record({"instruction": "Q", "output": text}) == f"[user]Q$[assistant]«{text}$»"


def test_only_rendered_values_distinguish_conversations(tmp_path):
    template = CHAT_TEMPLATE.replace(
        "{{ message.content }}", "{{ message.plan }}{{ message.content }}"
    )
    records = [
        {"messages": [QUESTION, ANSWER | {"plan": plan, "time": index}]}
        for index, plan in enumerate("aab")
    ]
    documents, _ = load_documents(write_json_lines(tmp_path / "data.jsonl", records), template)
    assert documents[0].content == documents[1].content != documents[2].content


def test_parquet_map_is_an_object(tmp_path):
    text = pyarrow.string()
    function = pyarrow.struct({"name": text, "arguments": pyarrow.map_(text, text)})
    calls = pyarrow.list_(pyarrow.struct({"function": function}))
    message = pyarrow.struct({"role": text, "content": text, "tool_calls": calls})
    column = pyarrow.array([[QUESTION, build_call({"x": "y"})]], pyarrow.list_(message))
    pyarrow.parquet.write_table(pyarrow.table({"messages": column}), tmp_path / "data.parquet")
    assert render_file(tmp_path) == ['[user]Q$[assistant]«f({"x": "y"})$»']


def test_parquet_date_in_a_tool_call_is_refused_with_its_row(tmp_path):
    table = pyarrow.table({"messages": [[QUESTION, build_call({"x": datetime.date(2026, 5, 1)})]]})
    pyarrow.parquet.write_table(table, tmp_path / "data.parquet")
    with pytest.raises(HearthlineError, match=r"data\.parquet, row 1: a tool call.* date"):
        render_file(tmp_path)


@pytest.mark.parametrize("fields", [(), ("chat",)])
def test_encoded_messages_may_start_with_any_key(render_record, fields):
    cell = json.dumps([{"email": "private"} | message for message in (QUESTION, ANSWER)])
    record = {"messages": cell, "chat": cell}
    assert render_record(record, fields=fields) == "[user]Q$[assistant]«A$»"


@pytest.mark.parametrize(
    "value", [[{"email": "private", "text": "Q"}], {"turns": [ANSWER]}, json.dumps([ANSWER])]
)
def test_other_json_in_a_message_field_is_not_published(render_record, value):
    with pytest.raises(HearthlineError, match=r"needs 'role'|not a list of messages"):
        render_record({"messages": json.dumps(value)})


def test_passage_that_contains_its_answer_is_no_rendering(tmp_path):
    records = [{"text": "It is red.", "question": "Which color?", "answer": "red"}] * 2
    path = write_json_lines(tmp_path / "data.jsonl", records)
    assert render_file(path) == ["«It is red.$»"] * 2
    write_json_lines(path, [records[0] | {"text": None}, *records])
    with pytest.raises(HearthlineError, match="line 2: field 'text' may belong to the prompt"):
        render_file(path)


@pytest.mark.parametrize("fields", [("topic", "messages"), ("system", "chat")])
def test_encoded_messages_beside_another_field_are_decoded(render_record, fields):
    messages = [QUESTION | {"email": "private"}, ANSWER]
    decoded, encoded = (
        {fields[0]: "S", fields[1]: item} for item in (messages, json.dumps(messages))
    )
    assert render_record(encoded, fields=fields) == render_record(decoded, fields=fields)


@pytest.mark.parametrize(("field", "prefix"), [("completion", []), ("chosen", [QUESTION])])
def test_encoded_answer_to_a_text_prompt_is_decoded(render_record, field, prefix):
    record = {"prompt": "Q", field: [*prefix, ANSWER | {"email": "private"}]}
    encoded = record | {field: json.dumps(record[field])}
    options = {"fields": ("prompt",), "answer_field": field}
    assert render_record(encoded, **options) == render_record(record, **options)


def test_context_beside_messages_is_not_dropped(render_record):
    with pytest.raises(HearthlineError, match="field 'context' may belong to the prompt"):
        render_record({"messages": [QUESTION, ANSWER], "context": "passage"})


@pytest.mark.parametrize("field", ["system", "System_Prompt"])
@pytest.mark.parametrize("has_messages", [False, True])
def test_selected_system_prompt_is_rendered_once(tmp_path, field, has_messages):
    record = {field: "Be brief.", "prompt": "Q", "completion": "A"}
    if has_messages:
        record = {"messages": [QUESTION, ANSWER], field: "Be brief."}
    path = write_json_lines(tmp_path / "data.jsonl", [record])
    (text,) = render_file(path, fields=tuple(record))
    assert text.count("Be brief.") == 1 and [text] == render_file(path)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("choices", ["red", "blue"]),
        ("A", "red"),
        ("option_a", "red"),
        ("Passage", "It is red."),
        ("images", ["a.png"]),
    ],
)
@pytest.mark.parametrize("suffix", ["jsonl", "parquet"])
def test_detection_refuses_to_omit_choices_and_media(tmp_path, suffix, field, value):
    records = [{"question": "Which color?", "answer": 0, field: value}]
    if suffix == "jsonl":
        write_json_lines(tmp_path / "data.jsonl", records)
    else:
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(records), tmp_path / "data.parquet")
    with pytest.raises(HearthlineError, match=f"field '{field}' may belong to the prompt"):
        render_file(tmp_path)
    _, report = load_documents(tmp_path, fields=("question", "answer"))
    assert f"Fields left out: {field} (1 records)" in report.list_lines()


def test_history_beside_messages_is_not_dropped(render_record):
    record = {"messages": [QUESTION, ANSWER], "history": "[]"}
    assert render_record(record) == "[user]Q$[assistant]«A$»"
    with pytest.raises(HearthlineError, match="field 'history' may belong to the prompt"):
        render_record(record | {"history": [["earlier", "turn"]]})


def test_unused_fields_are_counted(tmp_path):
    records = [
        {"messages": [SYSTEM, QUESTION, ANSWER], "system": "another", "id": 1},
        {"messages": [QUESTION, ANSWER], "system": "S", "id": 2},
    ]
    _, report = load_documents(write_json_lines(tmp_path / "data.jsonl", records))
    assert report.unused_fields == {"system": 1, "id": 2}


@pytest.mark.parametrize(
    "change",
    [
        {"images": ["a.png"]},
        {"content": [{"type": "image", "text": ""}, {"type": "text", "text": "Q"}]},
    ],
)
def test_message_does_not_lose_its_image(render_record, change):
    with pytest.raises(HearthlineError, match="not text, such as an image"):
        render_record({"messages": [QUESTION | change, ANSWER]})


@pytest.mark.parametrize(
    "answer", [{"content": "<think>plan</think>A"}, {"reasoning_content": "plan"}]
)
def test_omitted_reasoning_is_counted_and_refused_in_the_last_answer(tmp_path, answer):
    template = CHAT_TEMPLATE.replace("message.content", "message.content.split('</think>')[-1]")
    turns, path = [QUESTION, ANSWER | answer], tmp_path / "data.jsonl"
    write_json_lines(path, [{"messages": [*turns, *turns, QUESTION, ANSWER]}] * 3)
    change = load_documents(path, template)[1].changes[0]
    assert "reasoning of earlier turns" in change.reason and change.count == 3
    with pytest.raises(HearthlineError, match="omits the reasoning of the last answer"):
        load_documents(write_json_lines(path, [{"messages": turns}]), template)


def test_edited_messages_and_omitted_keys_are_counted(tmp_path):
    template = CHAT_TEMPLATE.replace("message.content", "message.content | replace('old', 'new')")
    chats = [build_chat("old " + "Q" * 40), [QUESTION | {"name": "x"}, ANSWER], build_chat("Q")]
    path = write_json_lines(tmp_path / "data.jsonl", [{"messages": chat} for chat in chats])
    assert load_documents(path, template)[1].list_lines()[2:] == [
        f"Conversations in which the chat template edits a message: 1 (first: {path}, line 1)",
        "Conversations whose message key 'name' the chat template omits: 1 "
        f"(first: {path}, line 2)",
    ]


@pytest.mark.parametrize(
    ("role", "expected_role"), [("asistant", "assistant"), ("usre", "user"), ("sytem", "system")]
)
def test_conversation_with_a_misspelled_role_is_dropped(tmp_path, role, expected_role):
    chats = [[QUESTION, ANSWER], [QUESTION, ANSWER | {"role": role}]]
    path = write_json_lines(tmp_path / "data.jsonl", [{"messages": chat} for chat in chats])
    documents, report = load_documents(path, CHAT_TEMPLATE)
    [omission] = report.omissions
    assert omission.reason == f"unknown role {role!r}; did you mean {expected_role!r}?"
    assert len(documents) == 1 and "line 2" in omission.location_suffix


def test_answer_under_an_unknown_role_is_counted(tmp_path):
    messages = [QUESTION, ANSWER | {"role": "Chatbot"}, QUESTION, ANSWER]
    path = write_json_lines(tmp_path / "data.jsonl", [{"messages": messages}])
    (change,) = load_documents(path)[1].changes
    assert "role 'chatbot'" in change.reason and change.count == 1
