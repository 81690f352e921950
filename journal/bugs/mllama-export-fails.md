# A Llama 3.2 Vision pool could not export a merged model

- **Found by:** a tester who did not write the code.
- **How it showed:** `export --merged` ended in a traceback, and the adapter did not load in the checkpoint's own class.
- **Cause:** Layer names were translated by the paths of `get_decoder()`. For `MllamaForCausalLM` that is the whole model, and for the checkpoint's class the stack of layers.
- **Fix:** They are translated by the parent of the token embeddings. With Llama 4, the list of target layers also matched the
  vision encoder's, which got adapters without weights; the targets are now an anchored pattern.
- **Cost:** None.
- **Test:** `tests/operations/test_export.py::test_multimodal_checkpoint_adapts_its_language_model_in_both_classes`
