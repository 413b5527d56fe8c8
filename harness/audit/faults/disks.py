"""Disks that can lose power: ext4 images, shut down without a flush. Needs root."""

import fcntl
import os
import struct
from pathlib import Path

from audit.cluster import Void, shell

_EXT4_IOC_SHUTDOWN = 0x8004587D
_WITHOUT_LOG_FLUSH = struct.pack("I", 2)


class Disk:
    """The image lives in memory, so the machine's own disk has no say in the timing."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir()
        shell("mount", "-t", "tmpfs", "tmpfs", folder)
        self._image = folder / "image"
        self.root = folder / "root"
        self.root.mkdir()
        self._canary = self.root / "never-synced"
        shell("truncate", "--size", "8G", self._image)
        shell("mkfs.ext4", "-q", self._image)
        self._mount()

    def _mount(self) -> None:
        shell("mount", "-o", "loop", self._image, self.root)

    def cut_power(self) -> None:
        self._canary.write_text("unsynced")
        descriptor = os.open(self.root, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, _EXT4_IOC_SHUTDOWN, _WITHOUT_LOG_FLUSH)
        finally:
            os.close(descriptor)

    def restore_power(self) -> None:
        shell("umount", self.root)
        self._mount()
        if self._canary.exists() and self._canary.read_text():
            raise Void("an unsynced write survived the power loss")
