#!/usr/bin/env python3
"""Train a preset's base model: a byte-level Llama, on the reference manual that Python ships."""

import argparse
from pathlib import Path

import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import LlamaConfig, LlamaForCausalLM, PreTrainedTokenizerFast
from transformers.convert_slow_tokenizer import bytes_to_unicode

from hearthline.model.standard_library import read_pretraining_documents

PRESET_DIRECTORY = Path(__file__).parents[1] / "src/hearthline/model/presets"
END_OF_TEXT_ID = 255  # this byte never occurs in UTF-8
SEQUENCE_LENGTH = 128
BATCH_SIZE = 32
# Name: (hidden size, intermediate size, layers, attention heads, steps, learning rate).
SHAPES = {"stand-in": (256, 704, 4, 4, 400, 1.5e-3), "tiny": (64, 128, 2, 2, 500, 4e-3)}


def build_tokenizer() -> PreTrainedTokenizerFast:
    """Return a tokenizer whose token IDs are UTF-8 byte values."""
    symbols = bytes_to_unicode() | {END_OF_TEXT_ID: "<|endoftext|>"}
    tokenizer = Tokenizer(models.BPE({symbol: byte for byte, symbol in symbols.items()}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.decoder = decoders.ByteLevel()
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token="<|endoftext|>")


def train_model(preset: str) -> LlamaForCausalLM:
    """Train the base model of `preset` from a fixed seed."""
    hidden_size, intermediate_size, layer_count, head_count, step_count, rate = SHAPES[preset]
    torch.manual_seed(0)
    text = bytes([END_OF_TEXT_ID]).join(map(str.encode, read_pretraining_documents()))
    windows = torch.frombuffer(bytearray(text), dtype=torch.uint8).unfold(0, SEQUENCE_LENGTH, 1)
    config = LlamaConfig(
        vocab_size=256,
        hidden_size=hidden_size,
        intermediate_size=intermediate_size,
        num_hidden_layers=layer_count,
        num_attention_heads=head_count,
        max_position_embeddings=SEQUENCE_LENGTH,
        bos_token_id=END_OF_TEXT_ID,
        eos_token_id=END_OF_TEXT_ID,
    )
    model = LlamaForCausalLM(config)
    optimizer = torch.optim.AdamW(model.parameters(), rate, betas=(0.9, 0.98), fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, rate, step_count, pct_start=0.1, cycle_momentum=False
    )
    for step in range(1, step_count + 1):
        tokens = windows[torch.randint(len(windows), (BATCH_SIZE,))].long()
        with torch.autocast("cpu", torch.bfloat16):
            loss = model(tokens, labels=tokens, use_cache=False).loss
        optimizer.zero_grad()
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        schedule.step()
        if step % 100 == 0:
            print(f"step {step} of {step_count}: loss {loss.item():.3f}", flush=True)
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("preset", choices=SHAPES)
    parser.add_argument("--output-directory", type=Path, default=PRESET_DIRECTORY)
    arguments = parser.parse_args()
    directory = arguments.output_directory / arguments.preset
    train_model(arguments.preset).half().save_pretrained(directory)
    build_tokenizer().save_pretrained(directory)


if __name__ == "__main__":
    main()
