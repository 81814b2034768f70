# Refuted leads: gateway

**A malformed request has no audit line.** We sent eight malformed workspace `DELETE`s to a real node. All got 400, and five had a line. In the other three, an invalid
header name or a header of 70 KB came before `Authorization`, or that large header directly after it. The parser then has not passed on the key, and only requests with
a valid key are audited. [The manual](../docs/security.md#audit-log) now says so.

The next four were checked on three real nodes by a developer (a model).

**`import --overwrite` of an older backup clears `sources_lost`.** It does. After a restore at source version 3, a replayed patch at 5 got 200. The same
happened in a workspace that never had the mark. The restore replaces the whole document, so it is consistently at version 3, and 5 is newer. No node can know
the destroyed version. [The manual](../docs/api.md#errors) requires the current state, and now says what an older one allows.

**A copy's own later deletion hides a missed one.** The `reopened` line is then counted as unchanged, as [the manual](../docs/cli.md#import-and-export) says.
The later deletion has removed all that the missed one would have. What remains was written or imported after both, and an import deletes no such document.

**A running cluster's directory is renamed.** Commands with the new path did not find `api-key`, and a store replica closed because it could not create a file.
The manual requires `cluster stop` before a move. `cluster stop` and `cluster start` with the new path worked, and `verify` found no difference among 143 documents.
The directory was renamed for about 15 s, with one put.

**`import` misreads variants of its input.** Of 84 variants of a JSON Lines, a Markdown and a text file (line ends, byte order marks, encodings, Unicode forms and
malformed JSON), none was misread. Texts are kept byte for byte, and each rejection named its line and cause.

**`export` gives up after one retry timeout of 429s.** It does, as [the manual](../docs/cli.md) says of `--retry-timeout`, which raises that time. Behind a proxy that
refused every listing, it printed the 429 and exited with 1, so it does not pass for a complete backup.

**A low disk refuses the put with which `import` probes a stored text.** The import then waits, as [the manual](../docs/cli.md#import-and-export) says of every 429. On a real node below
`log.min_free_disk_bytes`, a stale tombstone with `readers` waited for 40 s, as an ordinary line did. With that limit lowered, its readers were applied and its 409 was reported.
