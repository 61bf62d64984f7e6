"""Discovery of the nodes, detection of their failures, and the choice of one for a request."""

import contextlib
import os
import random
import threading
from collections import Counter
from dataclasses import dataclass

from ._connection import Connection, Credentials
from ._errors import CallError, ClosedError, InvalidArgumentError, PlimsollError, ThrottledError, UnavailableError
from ._proto import kv_pb2 as pb

_POLL_INTERVAL = 0.25
# The first call on a connection includes the handshake.
_CONNECT_TIMEOUT = 10.0
# The channel itself detects a silent node. A poll can wait behind a full socket buffer of responses.
_POLL_TIMEOUT = 60.0
_SITE_DISCOVERY_TIMEOUT = 2.0
# It ends the wait of a close in a signal handler, whose thread may hold the lock that a monitor needs.
_CLOSE_TIMEOUT = 1.0

# gRPC's threads outlive its channels, and its process-wide state is unusable in a child that was forked beside them.
_grpc_process_id = 0


@dataclass(frozen=True)
class Route:
    """A connection, and the topology that its node last reported."""

    connection: Connection
    topology: pb.GetTopologyResponse

    @property
    def timeline(self) -> int:
        return self.topology.timelines[-1] if self.topology.timelines else 0


class Pool:
    """Polls each node's topology from a thread of its own."""

    def __init__(self, credentials: Credentials, deployment_id: str) -> None:
        global _grpc_process_id
        _grpc_process_id = _grpc_process_id or os.getpid()
        self.check_process()
        self.deployment_id = deployment_id
        self._credentials = credentials
        self._closed = threading.Event()
        # _lock guards the fields below, which are indexed by address. An interrupt could leave a Condition entered.
        self._lock = threading.RLock()
        self._changed = threading.Condition(self._lock)
        self._monitors: dict[str, threading.Thread] = {}
        self._connections: dict[str, Connection] = {}
        self._routes: dict[str, Route] = {}
        self._failures: dict[str, PlimsollError] = {}
        self._superseded_timelines: set[int] = set()
        # The timeline of a primary that serves reads, or zero, and the members that the last such primary has listed.
        self._serving_timeline = 0
        self._members: set[tuple[int, str]] = set()
        # The highest count that a standby has reported on each timeline.
        self._attachment_counts: Counter[int] = Counter()
        # The route with the newest epoch, of the primary if that has one. It outlasts its connection.
        self.last_contact: Route | None = None
        self.shard_count = 0

    def discover_nodes(self, endpoints: list[str], timeout: float) -> None:
        """Wait for both sites, because the first to answer may be a primary that does not know of its replacement."""

        def have_all_answered_or_failed() -> bool:
            return len(self._routes) + len(self._failures) == len(self._monitors)

        with self._lock:
            for address in endpoints:
                self._add_node(address)
            self._changed.wait_for(lambda: self._routes or have_all_answered_or_failed(), timeout)
            if not self._routes:
                raise self._describe_failures("no node is reachable")
            self._changed.wait_for(
                lambda: have_all_answered_or_failed() or self._has_every_site_answered(), _SITE_DISCOVERY_TIMEOUT
            )

    def select_route(self, standby: bool, excluded: Route | None = None) -> Route:
        """Return a node of the site with that role, if possible one that is neither avoided nor that of excluded."""
        self.check_open()
        with self._lock:
            routes = self.list_routes(standby)
            if not routes:
                role = "standby" if standby else "primary"
                raise self._describe_failures(f"no {role} node of the current timeline is reachable")
        others = [route for route in routes if not excluded or route.connection is not excluded.connection]
        return random.choice([route for route in others if not route.connection.is_avoided()] or others or routes)

    def list_routes(self, standby: bool) -> list[Route]:
        role = pb.STANDBY if standby else pb.PRIMARY
        with self._lock:
            routes = [
                route
                for route in self._routes.values()
                if route.topology.role == role and route.timeline and route.timeline not in self._superseded_timelines
            ]
            if standby:
                routes = [route for route in routes if not self._is_replaced_node(route)]
        if not routes:
            return []
        # The history of a replaced primary, or of a node that was initialized again, can be as long as the primary's.
        newest = max(routes, key=lambda route: (not route.topology.awaits_standby, len(route.topology.timelines)))
        return [route for route in routes if route.timeline == newest.timeline]

    def is_superseded(self, timeline: int) -> bool:
        """Whether a node has named a descendant of timeline, or a primary serves on a sibling of it."""
        with self._lock:
            if self._serving_timeline:
                return timeline != self._serving_timeline
            return timeline in self._superseded_timelines

    def is_inherited(self) -> bool:
        return os.getpid() != _grpc_process_id

    def check_process(self) -> None:
        if self.is_inherited():
            raise ClosedError(
                f"this process was forked after process {_grpc_process_id} had opened a Client: "
                "open clients only after the fork, or use the start method 'spawn'"
            )

    def check_open(self) -> None:
        self.check_process()
        if self._closed.is_set():
            raise ClosedError("the Client was closed")

    def close(self) -> None:
        if self.is_inherited():
            return
        with self._lock:
            self._closed.set()
            connections, monitors = list(self._connections.values()), list(self._monitors.values())
        for connection in connections:
            connection.close()
        # A thread that is still inside gRPC can abort the process when the interpreter exits.
        for monitor in monitors:
            if monitor is not threading.current_thread():
                monitor.join(_CLOSE_TIMEOUT)

    def _is_replaced_node(self, route: Route) -> bool:
        """A standby that `standby attach` has replaced does not learn of that while it cannot reach the primary."""
        topology = route.topology
        if topology.attachment_count < self._attachment_counts[route.timeline]:
            return True
        own_entries = {(node.id, node.client_address) for node in topology.nodes if node.id == topology.node_id}
        return bool(self._members) and not own_entries <= self._members

    def _record_serving_primary(self) -> None:
        serving = [route for route in self.list_routes(standby=False) if not route.topology.awaits_standby]
        self._serving_timeline = serving[0].timeline if serving else 0
        if serving:
            self._members = {(node.id, node.client_address) for route in serving for node in route.topology.nodes}

    def _has_every_site_answered(self) -> bool:
        """Require a majority of each site: a node that is cut off, or has just started, may have missed a promotion."""
        topologies = [route.topology for route in self._routes.values()]
        answered = {topology.node_id for topology in topologies if any(topology.shard_leaders)}
        margins: Counter[str] = Counter()
        for site, node_id in {(node.site, node.id) for topology in topologies for node in topology.nodes}:
            margins[site] += 1 if node_id in answered else -1
        return bool(answered) and all(margin > 0 for margin in margins.values())

    def _describe_failures(self, summary: str) -> PlimsollError:
        """Return an error that is not retried if every node that was reached has refused the client."""
        refusals = [type(error) for error in self._failures.values() if not isinstance(error, UnavailableError)]
        error_type = refusals[0] if refusals and not self._routes else UnavailableError
        return error_type("; ".join([summary, *map(str, self._failures.values())]))

    def _add_node(self, address: str) -> None:
        if address and address not in self._monitors and not self._closed.is_set():
            monitor = threading.Thread(
                target=self._monitor_node, args=(address,), name=f"plimsoll {address}", daemon=True
            )
            # If the process cannot start a thread, the next poll of any node tries again.
            with contextlib.suppress(RuntimeError):
                monitor.start()
                self._monitors[address] = monitor

    def _monitor_node(self, address: str) -> None:
        while True:
            connection = None
            try:
                with self._lock:
                    if self._closed.is_set():
                        return
                    connection = self._connections[address] = Connection(address, self._credentials, self.deployment_id)
                error = self._poll_until_failure(connection)
            except OSError as cause:
                error = InvalidArgumentError(f"cannot read ca_file or certificate_file: {cause}")
            except Exception as cause:  # Without this thread, the node's route would stay outdated for good.
                error = UnavailableError(f"node {address}: {cause!r}")
            with self._lock:
                self._routes.pop(address, None)
                self._failures[address] = error
                self._record_serving_primary()
                self._changed.notify_all()
            if connection:
                connection.close()
            self._closed.wait(_POLL_INTERVAL)

    def _poll_until_failure(self, connection: Connection) -> PlimsollError:
        timeout = _CONNECT_TIMEOUT
        while True:
            try:
                topology = connection.call_method(
                    "GetTopology", pb.GetTopologyRequest(), pb.GetTopologyResponse, timeout
                )
                self._record_topology(connection, topology)
            except UnavailableError as error:
                return error
            except CallError as failure:
                if not isinstance(failure.error, ThrottledError):
                    return failure.error
            timeout = _POLL_TIMEOUT
            self._closed.wait(_POLL_INTERVAL)

    def _record_topology(self, connection: Connection, topology: pb.GetTopologyResponse) -> None:
        with self._lock:
            connection.deployment_id = self.deployment_id = self.deployment_id or topology.deployment_id
            if topology.deployment_id != self.deployment_id:
                raise UnavailableError(
                    f"node {connection.address} is of deployment {topology.deployment_id}, not {self.deployment_id}"
                )
            self.shard_count = len(topology.shard_leaders)
            self._superseded_timelines.update(topology.timelines[:-1])
            recorded = self._routes[connection.address] = Route(connection, topology)
            if topology.attachment_count > self._attachment_counts[recorded.timeline]:
                self._attachment_counts[recorded.timeline] = topology.attachment_count
            self._failures.pop(connection.address, None)
            self._record_serving_primary()
            for standby in (True, False):
                routes = [route for route in self.list_routes(standby) if route.topology.epoch]
                self.last_contact = max(routes, key=lambda route: route.topology.epoch, default=self.last_contact)
            for node in topology.nodes:
                self._add_node(node.client_address)
            self._changed.notify_all()
