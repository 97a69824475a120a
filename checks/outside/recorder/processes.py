"""The nodes' processes on this machine. A `node` is an entry of `processes.json`."""

import os
import resource
import signal
import subprocess


class Processes:
    def __init__(self, output):
        self._output, self._children = output, {}

    def start(self, node, environment=None):
        directory = self._output / node["line"]
        directory.mkdir(parents=True, exist_ok=True)
        with open(directory / node["id"], "ab") as output:
            # In our own process group, a paused node would get SIGHUP when the shell that began the run ends.
            # Python ignores SIGXFSZ, and so must the node, for a write to a full disk to be an error.
            child = subprocess.Popen(node["argv"], stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                                     env=os.environ | (environment or {}), process_group=0, restore_signals=False)
        self._children[node["line"], node["id"]] = child

    def exit_code(self, node):
        return self._child(node).poll()

    def kill(self, node):
        self.signal(node, signal.SIGKILL).wait()

    def terminate(self, node):
        self.signal(node, signal.SIGTERM).wait(timeout=30)

    def pause(self, node):
        child = self.signal(node, signal.SIGSTOP)
        if child.returncode is None:
            os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, node):
        self.signal(node, signal.SIGCONT)

    def fill_disk(self, node):
        """Every write to a file fails, until `free_disk` or a restart."""
        self._limit_files(node, 0)

    def free_disk(self, node):
        self._limit_files(node, resource.RLIM_INFINITY)

    def signal(self, node, number):
        child = self._child(node)
        child.send_signal(number)
        return child

    def _limit_files(self, node, size):
        if self.exit_code(node) is None:
            resource.prlimit(self._child(node).pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def _child(self, node):
        return self._children[node["line"], node["id"]]
