"""A `deltastore dev` cluster for all tests. DELTASTORE_BIN names the binary."""

import asyncio
import uuid
from collections.abc import Iterator
from contextlib import AsyncExitStack

import pytest
from cluster import Cluster, open_cluster

from deltastore import Client


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    stack = AsyncExitStack()
    with asyncio.Runner() as runner:
        try:
            yield runner.run(stack.enter_async_context(open_cluster(nodes_per_site=1)))
        finally:
            runner.run(stack.aclose())


@pytest.fixture
def url(cluster: Cluster) -> str:
    return cluster.nodes[0].client.url


@pytest.fixture
def token(cluster: Cluster) -> str:
    return cluster.nodes[0].client.token


@pytest.fixture
def client(url: str, token: str) -> Client:
    return Client(url, token)


@pytest.fixture
def depot() -> str:
    return uuid.uuid4().hex[:8]
