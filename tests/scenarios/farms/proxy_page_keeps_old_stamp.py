"""Tokens with an equal read scope get the same numbered tree pages, so a proxy's
page is the site's.

Trigger: a proxy caches a page, and then the retry of one of its saves, at a site whose clock is behind, gives
that version another time and site. The nodes build the page again, but the read scope does not change, so the
proxy serves the old one without a time limit. In the control the retry precedes the proxy's first request.
"""

import re
import subprocess

import harness
from farms_support import IS_CONTROL, Proxy, create_client, require, run_scenario

TARGET = "/v1/tree/pages?prefix=game/&number=1"
# This exceeds the 10 s for which a node's page of a tag may be outdated.
TIMEOUT_S = 25


def find_time(page):
    # With --force, the bytes after the frame pass through.
    command = ["zstd", "--decompress", "--stdout", "--force"]
    fields = subprocess.check_output(command, input=page[page.rindex(b"\x28\xb5\x2f\xfd") :])
    return re.search(rb"\d{4}-[\d:T.-]+Z", fields).group().decode()


def check_promise():
    with harness.Cluster(site_count=2) as cluster, Proxy(cluster) as proxy:
        cluster.stop_node("b1")
        cluster.start_node("b1", harness.create_clock_wrapper(-60))
        require(cluster.wait_for_convergence(), "b1 did not restart")
        nodes = dict(cluster.nodes)

        def read_page(url):
            cluster.nodes["reader"] = {"url": url, "pid": url}
            status, page = cluster.send_request("GET", TARGET, node="reader")
            del cluster.nodes["reader"]
            require(status == 200, f"{url=} replied {status=}")
            return page

        def save_at(site):
            return create_client(cluster, site).save_file(
                "game/a", b"a", parents=[], idempotency_key="key"
            )

        first = save_at("a")
        require(create_client(cluster).get_change_number("game") == 1, "the save has no number")
        if not IS_CONTROL:
            read_page(proxy.url)
        retried = save_at("b")
        require(
            retried.id == first.id and retried.time != first.time,
            "the retry did not change the stamp",
        )
        require(
            harness.wait_until(
                lambda: read_page(nodes["a1"]["url"]) == read_page(nodes["b1"]["url"])
            ),
            "sites differ",
        )
        is_equal = harness.wait_until(
            lambda: read_page(proxy.url) == read_page(nodes["a1"]["url"]), TIMEOUT_S, 1
        )
        print(f"expected (both sites): time={find_time(read_page(nodes['a1']['url']))}")
        print(f"actual (the proxy):    time={find_time(read_page(proxy.url))}")
        return is_equal


run_scenario(check_promise)
