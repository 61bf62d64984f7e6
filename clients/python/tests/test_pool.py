"""The routes that the pool derives from the nodes' topologies."""

from unittest import mock

import pytest

from plimsoll._pool import Pool
from plimsoll._proto import kv_pb2 as pb


@pytest.mark.parametrize("attached_id", [2, 3])
def test_standby_that_the_primary_does_not_list_gets_no_request(attached_id: int) -> None:
    east = pb.NodeAddress(id=1, client_address="east")
    west = pb.NodeAddress(id=2, client_address="west")
    north = pb.NodeAddress(id=attached_id, client_address="north")
    pool = Pool(mock.Mock(), "")
    with mock.patch.object(pool, "_add_node"):
        for node, role, standby in [(west, pb.STANDBY, west), (north, pb.STANDBY, north), (east, pb.PRIMARY, north)]:
            topology = pb.GetTopologyResponse(node_id=node.id, role=role, timelines=[1], nodes=[east, standby])
            pool._record_topology(mock.Mock(address=node.client_address), topology)
    assert [route.connection.address for route in pool.list_routes(standby=True)] == ["north"]
    pool.close()


def test_standby_of_earlier_attachment_gets_no_request() -> None:
    pool = Pool(mock.Mock(), "")
    for address, timelines, attachment_count, expected in [
        ("west", [1], 0, ["west"]),
        ("north", [1], 1, ["north"]),
        ("west", [1], 0, ["north"]),
        ("east", [1, 2], 0, ["east"]),
    ]:
        topology = pb.GetTopologyResponse(role=pb.STANDBY, timelines=timelines, attachment_count=attachment_count)
        pool._record_topology(mock.Mock(address=address), topology)
        assert [route.connection.address for route in pool.list_routes(standby=True)] == expected
    pool.close()
