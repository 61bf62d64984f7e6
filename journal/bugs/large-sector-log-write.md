# A node could not start on a device with logical sectors above 4 KiB

**Found by** an independent tester (a model), on libraries.

**Symptom.** On XFS with sectors of 16 KiB, the first write of the log failed with `invalid argument`.

**Cause.** `fcntl` accepts `O_DIRECT` whatever the device's alignment, and only the tables checked that.

**Fix.** The log and the tables share `fsutil.EnableDirectIO`, which leaves such a file buffered.

**Cost.** The log uses the page cache on such devices.

**Tests.** `fsutil`: `TestDirectIOStaysOffIfTheDeviceNeedsLargerUnits`.
