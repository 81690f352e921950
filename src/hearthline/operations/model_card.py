"""The README.md of an export: what the model is, and the calls that load it."""

import json
import re
from enum import StrEnum

from hearthline.protocol.crypto import Digest
from hearthline.protocol.genesis import Job

HUB_NAME_PATTERN = re.compile(r"([\w.-]+(?:/[\w.-]+)?)@([0-9a-f]{40})", re.ASCII)


class ExportFormat(StrEnum):
    """What an export contains beside the tokenizer."""

    ADAPTER = "adapter"  # with a copy of the base model
    ADAPTER_ONLY = "adapter_only"
    MERGED = "merged"


_LOAD_WHOLE_MODEL = (
    "model = transformers.AutoModelForCausalLM.from_pretrained(path, dtype=torch.float32)"
)
_LOAD_ADAPTER = """\
base = transformers.AutoModelForCausalLM.from_pretrained(
    {arguments}, dtype=torch.float32
)
base.generation_config = transformers.GenerationConfig.from_pretrained({settings_path})
model = peft.PeftModel.from_pretrained(base, path)"""


def build_model_card(
    pool_id: Digest, job: Job, round_number: int, model_digest: Digest, export_format: ExportFormat
) -> str:
    """Return the card. It has no URL or path, so it can be published as it is."""
    spec, is_merged = job.model, export_format is ExportFormat.MERGED
    hub_match = HUB_NAME_PATTERN.fullmatch(spec.name)
    metadata = ["library_name: " + ("transformers" if is_merged else "peft")]
    metadata += ["pipeline_tag: text-generation", "tags: [hearthline, lora]"]
    if hub_match:
        metadata.append(f"base_model: {json.dumps(hub_match[1])}")
    name = re.sub(r"[^\w ./@+-]", "?", spec.name)  # the pool chose it, and it must stay text
    note = ""
    if is_merged:
        code = _LOAD_WHOLE_MODEL
    elif export_format is ExportFormat.ADAPTER:
        base_path = 'f"{path}/base"'
        code = _LOAD_ADAPTER.format(arguments=base_path, settings_path=base_path)
    elif hub_match:
        arguments = f'"{hub_match[1]}", revision="{hub_match[2]}"'
        code = _LOAD_ADAPTER.format(arguments=arguments, settings_path="path")
    else:
        code = _LOAD_ADAPTER.format(arguments="base_path", settings_path="path")
        note = (
            " The base model is not from the hub. `base_path` is the directory `base` of "
            f"`hearthline export URL DIRECTORY --pool-id {pool_id} --job {job.number}`."
        )
    header = "\n".join(metadata)
    return f"""\
---
{header}
---

# {"A fine-tuned model" if is_merged else "A LoRA adapter"} from a Hearthline pool

| Property | Value |
|---|---|
| Base model | `{name}` |
| LoRA rank and alpha | {spec.rank}, {spec.alpha} |
| Trained values | {spec.value_count:,} |
| Sequence length | {spec.sequence_length:,} tokens |
| Pool ID | `{pool_id}` |
| Job | {job.number} |
| Round | {round_number or "none: this is the untrained adapter"} |
| BLAKE3 digest of the pool's model file | `{model_digest}` |

The base model's license applies. With the pool's URL, `hearthline verify` checks how the model
was computed, and `hearthline watch --evaluate` measures it on your examples.

## Load it

`path` is this directory or repository.{note}

```python
import {"" if is_merged else "peft, "}torch, transformers

{code}
tokenizer = transformers.AutoTokenizer.from_pretrained(path)
```
"""
