# Agreeing with PEFT on which layers an adapter has

**Problem.** Validators use their own LoRA layer, while custom workers and exports use PEFT. Tests
compared the two on eight dense architectures. PEFT's source shows that it rewrites `target_modules`
for mixtures of experts, renames tensors when it loads them, and skips those that match nothing.

**Method.** Every causal architecture of transformers 5.27 that builds with two layers of width 32
(141 of them) got a random adapter. Its logits were compared between a validator, PEFT 0.22 and the
merged export, and the adapter was read back as a worker would.

| Result with the default targets | Before | After |
|---|---|---|
| Equal | 115 | 131 |
| PEFT adds adapters to fused experts, so every custom worker is refused | 15 | 0 |
| PEFT refuses the configuration, so the export cannot be loaded | 5 | 0 |
| A traceback in `init` | 4 | 0 |
| The export silently differs from the scored model | 2 | 0 |
| `init` refuses, and asks for fewer targets | 0 | 10 |

In one silent case PEFT renamed tensors and dropped them. In the other, the model reads a layer's
weight without calling the layer. Validators never saw that part of an update, but a merge applied it.

| Option | Outcome |
|---|---|
| A list of supported architectures | Stale with each release of either library. Not built. |
| Full layer paths as targets | Unambiguous, but unusual in `adapter_config.json`. Only models with experts or numbered layers get two path components. |
| Compare with PEFT in `init` | Chosen. On pythia-14m and SmolLM2-135M the logits differ by at most 1e-5 of the largest, the limit is 1e-3, and the probe adapter changes them by 0.7 or more. |
| Compare merged logits to find bypassed layers | The effect was 5e-3 with a large adapter, too near the limit. A gradient on a frozen weight finds them exactly. |

**Pickles.** `use_safetensors=True` only selects the index file. transformers passes any shard that
the index names to `torch.load` unless its name ends in `.safetensors`, and a pool's `weights.model`
was loaded that way (with `weights_only`). The index is now checked first.

**No mismatch.** Header padding and alignment, the header size limit, dtypes, `Conv1D`, and the
refusal of `rank_pattern`, `alpha_pattern`, rsLoRA, DoRA and `modules_to_save`. Nothing reads the
`format` entry that PEFT writes into a file's metadata.

**Version ranges.** The tests were run once on the lowest declared versions. With typer 0.15 no
command started, and PEFT 0.22 could not load a mixture of experts under transformers 5.0. Both lower
bounds were raised; versions of transformers between 5.0 and 5.27 were not tried.
