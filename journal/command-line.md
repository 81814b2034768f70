# Command line and import

Times are from a busy machine (load average 60 to 150 on 32 cores), so they show only ratios.

## Start time of client commands

`status` took about 2 s of CPU. A class loading log showed three parts of about 0.5 s each: picocli inspecting 20 commands,
Jackson, and the TLS classes that the JDK's HTTP client loads even for plain HTTP.

| Option | User CPU of `status`, three runs | Cost |
|---|---|---|
| C1 only, serial collector | 1.9 to 2.2 s | |
| Plus a dynamic class archive | 1.3 to 1.6 s | 3.4 s of CPU for the run that writes it |
| Plus an ahead-of-time cache instead | 1.5 to 1.7 s | 8 s of CPU to create |
| Class archive, and only the named command registered (chosen) | 1.2 to 1.4 s | |

We expected the ahead-of-time cache to win clearly. It did not in CPU time, though its wall time was lower in two of three runs.
The script writes the archive under a temporary name and renames it, so concurrent first runs cannot corrupt it.

## Text that is not UTF-8

Guessing an encoding misreads silently, and so does replacing undecodable bytes. The importer honors a byte order mark and
`--encoding`, and otherwise reports the line. The decoder's replacement is a lone surrogate, which no valid input produces, so one
bad line of a JSON Lines file fails alone. UTF-16 without a mark can be valid UTF-8, and is recognized by its share of NULs.
`"readers": null` is refused, because treating it as omitted would make a new page readable by everyone.

## Retries in a batch

Resending every refused operation is wrong: a put can get 429 while a later delete of the same document succeeds, and the resend
then brings the page back. The clients resend an operation only if no later one on its document has finished. The importer keeps a
document's records on one worker and in separate batches, so it can resend any of them.

## Real input

The Debian packages `linux-doc-6.1` and `python3.11-doc` have 3,680 text files with 44,854 chunks. On the default local cluster
they were searchable 25 s after the import began. A second import embedded nothing, and verification found no difference, also
after an edit and a delete. Two findings under that load:

- The embedder received 60,379 inputs. After one timeout of the embedding owner, the other replica embedded 15,550 chunks itself.
- The first search of the cold workspace reached its 2 s timeout and was `partial`, with no hits.
