"""A second base model, whose tokenizer and chat template differ from the tiny preset's."""

import contextlib
import re
import shutil

import numpy as np
import torch
from tokenizers import ByteLevelBPETokenizer
from transformers import AutoTokenizer, LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast

from hearthline.client.assets import link_base_directory
from hearthline.local.pool import LocalPool
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.tokens import split_tokens
from tests.support.corpus import build_chat, generate_texts, write_json_lines
from tests.support.operations import destroy_log_archive, invoke_json, wait_for_storage

_TEMPLATE = "{% for item in messages %}## {{ item.role }}:\n{{ item.content }}</s>\n{% endfor %}"


def create_other_model(path):
    backend = ByteLevelBPETokenizer()
    backend.train_from_iterator(
        generate_texts(200), 600, special_tokens=["</s>"], show_progress=False
    )
    tokenizer = PreTrainedTokenizerFast(
        tokenizer_object=backend._tokenizer, eos_token="</s>", chat_template=_TEMPLATE
    )
    tokenizer.save_pretrained(path)
    sizes = {"hidden_size": 32, "intermediate_size": 64, "num_attention_heads": 4}
    config = LlamaConfig(vocab_size=600, num_hidden_layers=2, initializer_range=0.2, **sizes)
    with torch.random.fork_rng():
        torch.manual_seed(0)
        LlamaForCausalLM(config).save_pretrained(path)
    return path


def write_chats(path, *seeds, count=600):
    """Write short conversations, each with a marker of `generate_texts`."""
    texts = [text for seed in seeds for text in generate_texts(count, seed, word_count=2)]
    records = [{"messages": build_chat(text, "yes" if text[-1] < "f" else "no")} for text in texts]
    return write_json_lines(path, records)


def read_markers(pool, job, segment, first_batch=0, end_batch=None):
    """Return the markers in the training rows and in a range of held-out batches of `segment`."""
    spec, directory = job.model, pool.public_directory
    tokenizer = AutoTokenizer.from_pretrained(link_base_directory(spec, directory))
    path, shape = (
        pool.held_out_directory / segment.held_out_digest,
        (spec.batch_sequence_count, spec.sequence_length),
    )
    batches = list(read_held_out_tokens(path, segment.held_out_batch_count, shape))

    def find_markers(rows):
        texts = tokenizer.batch_decode(split_tokens(np.asarray(rows))[0].tolist())
        return set(re.findall(r"#\d+x\d+#", "\n".join(texts)))

    held_out = set().union(*map(find_markers, batches[first_batch:end_batch]))
    return find_markers(map_training_tokens(directory, segment, spec.sequence_length)), held_out


@contextlib.contextmanager
def restore_lost_pool(nodes, backup_path, last_opened_round):
    """Destroy the coordinator and the log archive, restore the backup, and yield the new pool."""
    pool = nodes.pool
    nodes.close()
    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    destroy_log_archive(pool)
    options = ("--keep-held-out", f"--last-opened-round={last_opened_round}")
    invoke_json("pool", "restore", pool.path, backup_path, *options)
    with LocalPool(pool := PoolDirectory(pool.path)) as new_nodes:
        new_nodes.start_servers()
        wait_for_storage(pool)
        yield pool
