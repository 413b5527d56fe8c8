# A backup lacked the gateways' own certificate

**Found by:** A model-run outside test.

**How it showed:** With `gateway_certificate` set and the machine gone, every restore ended with "cannot read".

## Cause

The backup kept the two paths, and neither file.

## Fix

It keeps both. A restore uses the old paths if they exist, since the certificate is renewed there, and otherwise puts the copies into `tls/`. For a backup of 0.4.0 it says where to put the files.

**Test:** `BlueprintTest`.

**Cost:** A backup holds that certificate's private key.
