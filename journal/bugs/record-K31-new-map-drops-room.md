# Every new map dropped the room that a gateway had promised

**Found by** a reading of the code.

**How it showed.** A caller who had been told to come after a silence could be treated as unbooked, if any change of the map came between.

**Cause.** `Reception.resize` made new permits whether or not the number of gateways had changed.

**Fix.** It does so only when that number changes.

**Test.** `ReceptionTest`, which failed before.

**Cost.** None.
