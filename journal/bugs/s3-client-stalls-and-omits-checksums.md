# The S3 client hung on TLS, and failed with several servers

**Found by:** the object stores.

**How it showed:** An upload on a stalled TLS connection outlasted its timeout, and stopped its partition's backup. Against mocks, `NO_PROXY` was ignored, deletions and uploads without `Content-MD5` were refused, and 403 for a missing key disabled the witness.

**Cause:** `HttpURLConnection` closes a TLS socket under the lock of the blocked write. The other three were defaults of the library.

**Fix:** The library's Apache client, which aborts the socket, with the proxy rules of the embedder's client. Uploads and deletions have `Content-MD5`. After 403, a listing decides whether the key exists.

**Test:** `S3ClientTest`. No real bucket with Object Lock or such a policy was tried.

**Cost:** 3 MB of libraries, and an MD5 of each upload.
