# Under a translated locale, a replica exited on a full disk

**Seen.** With `LANG=de_DE.UTF-8` and one full disk at a cold start, that replica exited with "Auf dem Gerät ist kein Speicherplatz mehr verfügbar", and the shard took no write for 40 s.

**Cause.** Neither Java nor RocksDB gives `errno`, so a disk fault is known by `strerror`'s text, which glibc translates. The load generator knows a lack of ports in the same way.

**Fix.** The launcher always sets `LC_ALL=C.UTF-8` and unsets `LANGUAGE`. It used to keep any locale that was UTF-8. Every node and tool descends from it.

**Not chosen.** Asking glibc for its text of each error, or calling `setlocale` in each `main`. The first mends one match at a time, and both need native calls for what one line of the environment does.

**Test.** `StoreFilesTest` reads a real node's environment. It does not build a German locale, which needs Debian's `locales`; that case was run as a script, before and after.
