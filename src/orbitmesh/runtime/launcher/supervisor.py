"""The single-threaded process that forks, signals and restarts the nodes of one host.

It is forked before the launcher starts an event loop or a thread, so every node, restarted or not,
begins from the same clean state. Each process has the kernel kill it when its parent dies.
"""

import logging
import os
import select
import signal
import socket
import time
from collections import deque
from contextlib import suppress

import msgspec

from orbitmesh.emulation.faults import NodeState
from orbitmesh.runtime.host.cpu_shortage import SAMPLE_INTERVAL_S
from orbitmesh.runtime.host.forking import fork_process
from orbitmesh.runtime.launcher.cpu_monitor import CpuMonitor
from orbitmesh.runtime.launcher.node_programs import NodePrograms

logger = logging.getLogger(__name__)

RESTART_DELAY_S = 1.0
MAX_COMMAND_BYTES = 256


class NodeCommand(msgspec.Struct, frozen=True):
    """The state that the launcher expects of a node."""

    node: int
    state: NodeState
    should_wipe: bool = False
    should_preload: bool = False


class Supervisor:
    def __init__(self, programs: NodePrograms, pids: "memoryview[int]", connection: socket.socket) -> None:
        self._programs = programs
        self._pids = pids
        self._connection = connection
        self._nodes_by_pid: dict[int, int] = {}
        self._commands: dict[int, NodeCommand] = {}
        self._restart_times: dict[int, float] = {}
        self._monitor = CpuMonitor(programs)

    def run_commands(self) -> None:
        """Obey the launcher until it closes the connection, then end every node."""
        os.setpgid(0, 0)  # A terminal's SIGINT must reach only the launcher.
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        commands: deque[NodeCommand] = deque()
        while True:
            if poller.poll(0 if commands else 1000 * SAMPLE_INTERVAL_S):
                if not (data := self._connection.recv(MAX_COMMAND_BYTES)):
                    break
                commands.append(command := msgspec.msgpack.decode(data, type=NodeCommand))
                # A process takes about 20 ms to exit, and the nodes of one fault must stop together.
                if command.state == "killed" and (pid := self._pids[command.node]):
                    os.kill(pid, signal.SIGKILL)
            elif commands:
                self._apply_command(commands.popleft())
            else:
                self._restart_crashed_nodes()
                self._record_stops()
                self._monitor.take_sample()
        # The kernel then reaps the nodes in parallel, and wait fails once the last one is gone.
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        for pid in self._nodes_by_pid:
            os.kill(pid, signal.SIGKILL)
        with suppress(ChildProcessError):
            while True:
                os.wait()

    def _apply_command(self, command: NodeCommand) -> None:
        node = command.node
        self._commands[node] = command
        self._restart_times.pop(node, None)
        if command.state == "killed":
            self._kill_node(node)
            if command.should_wipe:
                self._programs.wipe_disk(node)
            return
        if not self._pids[node]:
            self._monitor.prepare_process(node)
            self._pids[node] = fork_process(lambda: self._programs.run_node(node, command.should_preload))
            self._nodes_by_pid[self._pids[node]] = node
        os.kill(self._pids[node], signal.SIGSTOP if command.state == "paused" else signal.SIGCONT)

    def _restart_crashed_nodes(self) -> None:
        while self._nodes_by_pid and (result := os.waitpid(-1, os.WNOHANG))[0]:
            node = self._remove_process(result[0])
            exit_code = os.waitstatus_to_exitcode(result[1])
            nodes = self._programs.deployment.context.nodes
            if exit_code == 0 and node in nodes.workers:
                self._restart_times[node] = time.monotonic()  # It was unused, and becomes idle.
                continue
            logger.error("%s exited with status %d and will restart", nodes.get_name(node), exit_code)
            # A station is lost as a whole with its main process, which has its links and its port.
            for each in (node, *nodes.list_subprocesses(node)):
                self._kill_node(each)
                if each in self._commands:
                    self._restart_times[each] = time.monotonic() + RESTART_DELAY_S
        for node, restart_time in list(self._restart_times.items()):
            if time.monotonic() >= restart_time:
                self._apply_command(NodeCommand(node, self._commands[node].state))

    def _record_stops(self) -> None:
        """A stopped process misses its wake times too, whoever has sent the signal."""
        with suppress(ChildProcessError):
            while change := os.waitid(os.P_ALL, 0, os.WSTOPPED | os.WCONTINUED | os.WNOHANG):
                self._monitor.record_state(
                    self._nodes_by_pid[change.si_pid], change.si_code == os.CLD_CONTINUED
                )

    def _kill_node(self, node: int) -> None:
        if pid := self._pids[node]:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
            self._remove_process(pid)

    def _remove_process(self, pid: int) -> int:
        node = self._nodes_by_pid.pop(pid)
        self._pids[node] = 0
        return node
