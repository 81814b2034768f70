# A repeat of an undone write was acknowledged and did nothing

**Found by** independent testers of the core and of the operator's tools (models).

**How it showed.** A put or delete with a source version was undone by a write without one, or by `import --overwrite`. Its repeat got 200, so
a page that was reported as deleted or restricted stayed public. Conversely, the repeat of a patch of `readers` below the latest put got 409,
although those readers were in force.

**Cause.** An unversioned write keeps the source version of the field, and with it the digest that identifies a retry. A write below the
text's source version lost its identity altogether.

**Fix.** A repeat gets 409 `stale_source_version` if the document no longer has its chunks, its deletion or its readers, or, for a patch, any of
its values. The row keeps the first version of its readers, so that a repeated patch of only those gets 200.

Clearing the digest at the unversioned write would have been simpler. It would not cover existing rows, and a replica that replays an entry
after the upgrade would store other bytes than one that applied it before.

**Tests.** The three `SourceOrderTest.repeatOf…` tests. `LogModel`, the promise checker and one assertion each of `BackpressureTest` and
`DocumentApiTest` expected the 200, against the manual.

**Cost.** A retry after a lost response gets 409 instead of 200 if another client has undone the write meanwhile. A few bytes in some rows.
