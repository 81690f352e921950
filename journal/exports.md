# An export is the trained model, or it does not load

**Problem.** Three exports loaded without an error and behaved differently from the pool's model: an adapter
[without PEFT](bugs/adapter-export-loads-base-model.md), a merged model
[in transformers 4](bugs/merged-export-drops-rope-theta.md), and a chat model that
[never stopped](bugs/export-lacks-turn-end-token.md).

## Where an adapter's base model is

With `config.json` beside an adapter, transformers 5 loads the base from that directory, with or without PEFT.
Without the file, PEFT makes it follow `base_model_name_or_path`. No layout gives both a relocatable directory and an
error without PEFT.

| Option | Without PEFT | After a move | Other result |
|---|---|---|---|
| Base files beside the adapter (0.4.0) | the untrained base | loads | |
| Merged weights beside the adapter | correct | loads | PEFT would apply the adapter twice |
| The hub name | error | loads | The revision is ignored, and the stop tokens are the hub's |
| A relative path | error | depends on the working directory | `adapter/base` is also a valid hub name |
| The absolute path of `base/` | error | error | A later export at the old path lends it another base |
| **The absolute path of a link `base-<digest>`** | error | error | |

Only the first and the last were built; the others follow from the source of transformers. A moved adapter still loads
with PEFT's explicit call. Without `config.json`, the tokenizer's class must be in `tokenizer_config.json`, so the export
records the class that the pool used.

## Settings are edited, not saved again

`save_pretrained` writes the format of transformers 5, and refuses some generation settings that it loads. The export
therefore copies the base model's JSON files and adds keys. Stop tokens are computed at export and not at `init`, since
the genesis record of an existing pool cannot change. They come from the last turn only: some templates end earlier
turns with a token that also ends the reasoning inside an answer.

Wrong guesses: `rope_parameters` by layer type are not always Gemma 3's, and translating Gemma 4's made its
configuration invalid. RoPE is not the only renamed setting: `num_experts` of Qwen3-MoE is too, so every alias in
`attribute_map` is restored.

## Measurements

Largest logit error against a validator's network, with a random adapter, in transformers 5.27.1 and 4.57.6:

| Base model | 5 | 4.57, adapter and merged |
|---|---|---|
| SmolLM2-135M-Instruct, 256 tokens; the base differs by 1.0 | 1e-4 | 1e-4, with the same prompt, special tokens and stop token |
| 16 small architectures with unusual RoPE settings, each saved by both versions | under 1e-5 | under 1e-5 for 29 of 32 |

Phi-3 with LongRoPE, saved by version 5, is refused by 4.57. Both OLMo 3 models differ by 4, but the two versions also
disagree on that untouched base model. For the default configurations of 201 architectures, the added keys change no
setting in version 5, and the tokenizer is the same without `config.json`.

## Without the base, and on the hub

`--adapter-only` could name its hub model, as most adapters do. For the reasons in the first table, that can load another revision without the pool's stop tokens.
It names an invalid repository instead, and its card has the explicit calls, which a test executes.

A push that only adds files leaves a former adapter beside merged weights, where transformers would apply it again. So one commit adds the new files and deletes
the former model files. `upload_folder` was not used, since it can split an upload into several commits. The mock takes all files inline, so LFS and Xet uploads are untested.

`watch --evaluate` loads an export, and cuts each prompt from the tokens that training would use. It batches only prompts of one length, so no result depends on padding.

## Rules in version 5

Each export's `README.md` is a model card, with the pool, job, round and the calls that load it. `--adapter-only` omits the base model, and loads
only with the card's calls, which name the base's revision.

`--push` uploads an `--adapter-only` or `--merged` export to the Hugging Face Hub, with the credentials of `hf auth login` or `HF_TOKEN`. A new repository
is private. One commit replaces the card and the model files of the push before; a repository with other content is refused. It is tested only against a mock of the hub.

A multimodal export also loads in the checkpoint's own class. If that class renames layers, the
adapter file has both names; otherwise it is the round's model file.
