"""A file system for each node, whose power can be cut. It takes root, and loop devices."""
import fcntl, os, struct, subprocess

SHUT_DOWN, NO_LOG_FLUSH = 0x8004587D, 2  # ext4's request, and the manner in which it drops all that was not synced


def run(*command):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout.strip()


class Disk:
    def __init__(self, root):
        self.root, self.image = root, root + ".img"
        os.makedirs(root)
        run("mkfs.ext4", "-q", "-m0", "-N65536", "-Jsize=16", "-Elazy_journal_init=1", self.image, "16G")
        self.mount()

    def mount(self):
        run("mount", "-o", "loop,discard,noinit_itable", self.image, self.root)

    def unmount(self):
        run("umount", "--lazy", self.root)

    def sync(self):
        run("sync", "-f", self.root)

    def cut_power(self):
        folder = os.open(self.root, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(folder)

    def restore_power(self):
        """It mounts a copy. A process that has copied the table of mounts keeps the old file system, which may still write to its image."""
        self.unmount()
        run("cp", "--sparse=always", self.image, self.image + ".new")
        os.rename(self.image + ".new", self.image)
        self.mount()
