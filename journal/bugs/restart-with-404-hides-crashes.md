# A text crashed the embedder without end if its restarts answered 404

- **Found by** a model, from an independent tester's lead.
- **Symptom.** One text crashed the embedder, whose proxy then answered 404 for 3 s. Three real nodes sent it 28 times in 90 s, so the server was nearly always down, and the page's lag kept growing. With the fix it was rejected after 4 crashes.
- **Cause.** `CrashBackoff` blames a text only for an outage that a failed excerpt confirms, and 404 counted as a wrong URL instead.
- **Fix.** Such a response confirms the outage too. The text's own call must still have failed as in a crash, so a content filter's 403 starts no backoff.
- **Test.** `DegradedEmbedderTest.chunkThatCrashesTheServerIsRejectedWhatever*`: 37 crashes in 2 minutes before, and at most 5 now.
- **Cost.** None is known.
