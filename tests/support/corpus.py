"""Builds data segments with the byte-level tokenizer of the tiny preset, and decodes them."""

import json
import random
import re
from functools import cache

import numpy as np

from hearthline.model.corpus.builder import SegmentBuilder, SegmentPlan
from hearthline.model.corpus.loader import read_documents
from hearthline.model.corpus.options import CorpusOptions, DataReport
from hearthline.model.corpus.sources import list_sources
from hearthline.model.corpus.tokenizer import CorpusTokenizer
from hearthline.model.presets import get_preset_directory
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.segments import read_segment_records
from hearthline.pool.training_set import map_training_tokens

CHAT_TEMPLATE = (
    "{% if tools %}[tools]{{ tools | tojson }}{% endif %}"
    "{% for message in messages %}[{{ message.role }}]{{ message.content }}"
    "{% for call in message.tool_calls or [] %}"
    "{{ call.function.name }}({{ call.function.arguments | tojson }})"
    "{% endfor %}<|endoftext|>{% endfor %}"
)


@cache
def load_tokenizer(template=CHAT_TEMPLATE):
    return CorpusTokenizer(get_preset_directory("tiny"), template)


def generate_texts(count, seed=0, word_count=20):
    """Return texts of random words. Each starts with the unique marker `#<seed>x<index>#`."""
    generator = random.Random(seed)
    words = ["".join(generator.choices("abcdefghij", k=4)) for _ in range(500)]
    return [
        f"#{seed}x{index}# " + " ".join(generator.choices(words, k=word_count))
        for index in range(count)
    ]


def build_chat(question, answer="yes"):
    return [{"role": "user", "content": question}, {"role": "assistant", "content": answer}]


def write_json_lines(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def load_documents(path, template=CHAT_TEMPLATE, **options):
    """Return the documents at `path`, and the report."""
    options, report, chat = CorpusOptions(**options), DataReport(), load_tokenizer(template).chat
    sources = list_sources([path], options, report)
    return [
        item for source in sources for _, item in read_documents(source, options, chat, report)
    ], report


def find_markers(tokens):
    """Return the markers of `generate_texts` that lie within one row of `tokens`."""
    text = b"\n".join(row.astype(np.uint8).tobytes() for row in tokens)
    return set(re.findall(rb"#\d+x\d+#", text))


class SegmentStore:
    """The data files of a pool in `path`, with batches of four sequences."""

    def __init__(self, path, sequence_length=64, secret=b"secret", tokenizer=None):
        path.mkdir(exist_ok=True)
        self.path, self.sequence_length, self.secret = path, sequence_length, secret
        self.tokenizer, self.report = tokenizer, None

    def add_records(self, records, template=CHAT_TEMPLATE, plan=None, other_paths=(), **options):
        path = write_json_lines(self.path / "data.jsonl", records)
        options, self.report = CorpusOptions(**options), DataReport()
        builder = SegmentBuilder(
            self.path,
            self.secret,
            self.tokenizer or load_tokenizer(template),
            SegmentPlan(batch_sequence_count=4, sequence_length=self.sequence_length, **plan or {}),
            self.report,
            records=read_segment_records(self.path, []),
        )
        built = builder.build_segment(
            list_sources([path, *other_paths], options, self.report), options
        )
        self.sequence_length = built.sequence_length
        return built

    def add_texts(self, texts, **options):
        return self.add_records([{"text": text} for text in texts], **options)

    def read_training(self, segment):
        return map_training_tokens(self.path / "public", segment, self.sequence_length)

    def read_held_out(self, segment):
        path, shape = self.path / "held-out" / segment.held_out_digest, (4, self.sequence_length)
        return np.concatenate(list(read_held_out_tokens(path, segment.held_out_batch_count, shape)))
