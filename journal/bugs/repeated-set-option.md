# A repeated `--set KEY` gave no error

**Found by** an independent tester of the commands (a model).

**How it showed.** The last value won, although a repeated setting is documented to fail the start.

**Cause.** The option was parsed into a map. `bench` and `scenario` had the same mistake.

**Fix.** `SettingArgument` parses a list, and names the repeated key. The promise checker had relied on the repetition to override its defaults.

**Test.** `SettingOptionsTest`.

**Cost.** A script that repeats a key must drop the earlier value, or move it to `--config`.
