"""A store group whose replicas each have a small disk of their own. Needs root; runs in its own namespaces."""
import fcntl
import os
import shutil
import struct
import subprocess
import sys
import probe
from store_lab import Group, setup_failed, until


def sh(*words, **options):
    return subprocess.run([str(w) for w in words], capture_output=True, text=True, **options)


def enter_namespaces():
    if not os.environ.get("OWN_NAMESPACES"):
        if sh("unshare", "-mn", "true").returncode:
            setup_failed("this needs root, for a mount and network namespace")
        os.execvpe(
            "unshare",
            ["unshare", "-mn", sys.executable, *sys.argv],
            {**os.environ, "OWN_NAMESPACES": "1"},
        )
    sh("ip", "link", "set", "lo", "up")


class DiskGroup(Group):
    def __init__(self, store="3", mib=600, kind="ext4"):
        super().__init__(store)
        self.kind, self.names = kind, ["store-0", "store-1", "store-2"]
        probe.need(
            probe.tallowpay("init", "--dir", self.dir, "--topology", self.topology) == 0,
            "init failed",
        )
        for name in self.names:
            with open(self.image(name), "wb") as image:
                image.truncate(mib << 20)
            sh(
                f"mkfs.{kind}",
                *(["-m0", "-b4096"] if kind == "ext4" else []),
                "-q",
                self.image(name),
            )
            self.disk(name).mkdir()
            self.mount(name)
            (self.disk(name) / "data").mkdir()
            (self.dir / name).symlink_to(self.disk(name) / "data")

    def image(self, name):
        return self.top / f"{name}.img"

    def disk(self, name):
        return self.top / f"disk-{name}"

    def mount(self, name):
        done = sh("mount", "-o", "loop", self.image(name), self.disk(name))
        probe.need(done.returncode == 0, done.stderr)

    def unmount(self, name):
        probe.need(
            until(lambda: sh("umount", self.disk(name)).returncode == 0, 20), "cannot unmount"
        )

    def cut_power(self, name):
        """The file system drops whatever has not been synced."""
        probe.need(os.path.ismount(self.disk(name)), "not mounted")
        folder = os.open(self.disk(name), os.O_RDONLY)
        fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
        os.close(folder)

    def fill(self, name, leave=0):
        probe.need(os.path.ismount(self.disk(name)), "not mounted")
        with open(self.disk(name) / "filler", "ab") as filler:
            for step in (64 << 20, 1 << 20, 64 << 10, 4096):
                try:
                    while shutil.disk_usage(self.disk(name)).free >= leave + (step if leave else 0):
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)
                except OSError:
                    pass

    def free(self, name):
        (self.disk(name) / "filler").unlink(missing_ok=True)

    def release(self):
        for name in self.names:
            if os.path.ismount(self.disk(name)):
                sh("fsfreeze", "-u", self.disk(name))
                sh("umount", "-l", self.disk(name))
