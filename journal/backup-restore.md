# An import is a log operation of its own

## Problem

`export` printed live documents only, and `import` sent them as puts. Three faults followed, each reproduced by `BackupTest`:

- The restored cluster had no tombstones and no deleted workspaces, so a redelivered put brought a deleted page back.
- A put with the stored source version and digest is acknowledged as a retry. After a delete without a source version, the import
  therefore reported a page that was absent.
- A patched page has other content than the put that its digest describes, so its own fresh export got 409.

From reading, the export also rounded attributes, because the client parsed fractions as doubles.

## Options

| Option | Cost | Result |
|---|---|---|
| The client reads each document, and then composes puts, patches and deletes | One more request for each document; needs the `read` scope, which imports did not; a write between the read and the batch makes the report false | Not built |
| The client reads back after writing | The same requests and scope. It cannot tell applied from unchanged, and a refused line can be half applied | Not built |
| One `restore` operation that the log decides | One text read if the chunk lists are equal, which a put already pays | Chosen |

The export became a listing of whole records, so it takes one request for each MiB or 1,000 documents instead of one for each document.

## What a record must carry

The first design had a source version for each field and recomputed the digests from the content. That is wrong for a patched page and
for a put that omitted its readers: their redelivery would get 409 on the copy and 200 on the original. So `field_sources` carries the
stored digest wherever it differs from the recomputed one. `ListingApiTest` sends the same random writes to an original and to its copy,
and requires equal statuses and equal records.
