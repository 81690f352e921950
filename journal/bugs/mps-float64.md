# Training and scoring needed float64 on the device

- **Found by:** a tester who did not write the code.
- **How it showed:** On a simulated device without float64, as MPS is, the known-answer run raised `TypeError`.
- **Cause:** The preconditioner's factorization and the divergence ran in float64 on the model's device.
- **Fix:** Both run on the CPU. On a CPU the operations are the same, so results keep every bit.
- **Cost:** An accelerator copies the slice's logits to the CPU. No real accelerator was measured.
- **Test:** `tests/model/test_devices.py`
