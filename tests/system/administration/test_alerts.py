"""A real Prometheus evaluates deploy/alerts.yml against a cluster with faults."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path
from random import Random
from urllib.parse import urlsplit

import pytest

from cluster import Client, wait_until
from farms.mounts import mount_file_system
from operations import TopologyWriter, open_dev, read_metric, stage_contents

RULES = Path(__file__).parents[3] / "deploy/alerts.yml"
# That alert follows the free space of the test machine, so it is tested with given samples.
ALERTS_QUERY = 'ALERTS{alertname!="DeltastoreDiskSpaceLow"}'


def start_prometheus(cluster, directory, port):
    """Start Prometheus with the rules, less their `for` durations."""
    (directory / "rules.yml").write_text(re.sub(r"for: \w+", "for: 0s", RULES.read_text()))
    job = {
        "job_name": "deltastore",
        "authorization": {"credentials": cluster.nodes[0].client.token},
        "static_configs": [{"targets": [urlsplit(n.client.url).netloc for n in cluster.nodes]}],
    }
    intervals = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = {"global": intervals, "rule_files": ["rules.yml"], "scrape_configs": [job]}
    (directory / "prometheus.yml").write_text(json.dumps(config))
    options = [f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/data"]
    cluster.spawn_process(["prometheus", *options, f"--web.listen-address=127.0.0.1:{port}"])
    return Client(cluster.session, f"http://127.0.0.1:{port}", None)


async def wait_for_labels(prometheus, query, label, expected):
    async def find_problem():
        reply = await prometheus.send_once("GET", f"/api/v1/query?query={query}")
        if reply.status != 200:
            return repr(reply)
        values = {sample["metric"][label] for sample in reply.get_json()["data"]["result"]}
        return None if values == expected else f"{label}={values}, expected {expected}"

    await wait_until(find_problem)


async def test_metrics_and_rules_pass_promtool(cluster):
    metrics = (await cluster.nodes[0].client.send_request("GET", "/metrics")).body
    await asyncio.to_thread(
        subprocess.run, ["promtool", "check", "metrics"], input=metrics, check=True
    )
    await asyncio.to_thread(subprocess.run, ["promtool", "check", "rules", RULES], check=True)
    size = await read_metric(cluster.nodes[0].client, "data_volume_size_bytes")
    assert size == shutil.disk_usage(cluster.nodes[0].data_directory).total


async def test_a_refused_staging_counts_as_one_refused_save(tmp_path):
    async with open_dev() as cluster:
        node = cluster.nodes[0]
        cluster.kill_nodes([node])
        shutil.rmtree(node.data_directory)
        with mount_file_system(node.data_directory, "-t", "tmpfs", "tmpfs", "-o", "size=100M"):
            cluster.restart_nodes([node])
            await cluster.wait_until_converged()
            for index in range(100):
                frames = [({"path": f"game/{index}-{n}"}, os.urandom(60_000)) for n in range(40)]
                if any("receipt" not in r for r in await stage_contents(node.client, frames)):
                    break
            assert await read_metric(node.client, "refused_saves_total") == 1
            cluster.kill_nodes([node])


def check_firing_alerts(directory, samples, expected):
    """Assert that constant samples fire exactly the expected alerts, given as label sets."""
    series = [{"series": f"deltastore_{s}", "values": f"{v}x60"} for s, v in samples.items()]
    check = {
        "expr": 'group without (alertstate, severity) (ALERTS{alertstate="firing"})',
        "eval_time": "1h",
        "exp_samples": [{"labels": f"{{{labels}}}", "value": 1} for labels in expected],
    }
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (directory / "test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", directory / "test.yml"], check=True)


ISOLATED_A1 = 'alertname="DeltastoreNodeIsolated",instance="a1"'


@pytest.mark.parametrize(
    ("reached_sites", "expected"),
    [
        ({"a1": "", "a2": "bc", "b1": "ac", "c1": "ab"}, [ISOLATED_A1]),
        # Prometheus is inside the isolated site.
        ({"a1": ""}, [ISOLATED_A1]),
        (
            {"a1": "", "b1": "c", "c1": "b"},
            [ISOLATED_A1, 'alertname="DeltastoreSiteUnreachable",peer_site="a"'],
        ),
        (
            {"a1": "c", "b1": "ac", "c1": "ab"},
            ['alertname="DeltastoreLinkDown",instance="a1",peer_site="b"'],
        ),
    ],
)
def test_only_a_site_that_nobody_reaches_is_called_unreachable(tmp_path, reached_sites, expected):
    samples = {
        f'site_reachable{{instance="{node}",peer_site="{site}"}}': int(site in reached)
        for node, reached in reached_sites.items()
        for site in "abc".replace(node[0], "")
    }
    check_firing_alerts(tmp_path, samples, expected)


@pytest.mark.parametrize(
    ("data_free_bytes", "content_free_bytes", "expected"),
    [
        (21, 2100, []),
        (19, 2100, ['alertname="DeltastoreDiskSpaceLow",instance="a1"']),
        (21, 1900, ['alertname="DeltastoreContentDiskSpaceLow",instance="a1"']),
    ],
)
def test_each_kind_of_disk_has_its_space_alert(
    tmp_path, data_free_bytes, content_free_bytes, expected
):
    samples = {
        'data_volume_size_bytes{instance="a1"}': 100,
        'volume_free_bytes{instance="a1",directory="data_directory"}': data_free_bytes,
        'volume_free_bytes{instance="a1",directory="/disk1"}': content_free_bytes,
        'free_bytes{instance="a1"}': content_free_bytes,
        'content_bytes{instance="a1"}': 10_000 - content_free_bytes,
    }
    check_firing_alerts(tmp_path, samples, expected)


@pytest.mark.parametrize(
    ("lag_s", "expected"), [(3600, []), (90_000, ['alertname="DeltastoreParityLag",instance="a1"'])]
)
def test_parity_that_is_a_day_behind_has_an_alert(tmp_path, lag_s, expected):
    check_firing_alerts(tmp_path, {'parity_lag_seconds{instance="a1"}': lag_s}, expected)


async def test_each_fault_fires_its_alert_and_no_other(tmp_path):
    settings = ("--set=scrub_interval_s=1", "--set=content_cache_bytes=0")
    async with open_dev(*settings, sites=4) as cluster:
        first, second, *others = cluster.nodes
        ports, firing = TopologyWriter(), set()
        prometheus = start_prometheus(cluster, tmp_path, ports.reserve_port())

        async def expect_alerts(*names):
            firing.update(f"Deltastore{name}" for name in names)
            await wait_for_labels(prometheus, ALERTS_QUERY, "alertname", firing)

        content = Random(1).randbytes(10_000)
        version = await first.client.save_file("game/a", content)
        await cluster.wait_until_converged()
        targets = {urlsplit(node.client.url).netloc for node in cluster.nodes}
        await wait_for_labels(prometheus, "deltastore_ready", "instance", targets)
        await expect_alerts()

        # The node reserves 16 times inline_bytes_max, which exceeds any disk.
        cluster.kill_nodes([others[0]])
        cluster.wipe_nodes([others[0]])
        config = Path(others[0].command[-1])
        replacement = f"scrub_interval_s = 86400\ninline_bytes_max = {1 << 50}"
        config.write_text(config.read_text().replace("scrub_interval_s = 1", replacement))
        cluster.restart_nodes([others[0]])
        await expect_alerts("DiskFull", "ScrubStale")
        firing.clear()

        cluster.kill_nodes(others)
        await first.client.save_file("game/b", b"unnumbered")
        await expect_alerts("NodeDown", "SiteUnreachable", "NumberingStalled")

        [segment] = first.data_directory.rglob("content-*.log")
        with segment.open("r+b") as file:
            file.seek(file.read().index(content[5000:5100]))
            file.write(bytes(8))
        await first.client.check_version(version)
        await expect_alerts("Damage")

        config = Path(second.command[-1])
        config.write_text(f'content_directories = ["absent"]\n{config.read_text()}')
        second.process.send_signal(signal.SIGHUP)
        await expect_alerts("DiskFailed", "ContentDiskSpaceLow")

        cluster.kill_nodes([second])
        firing -= {
            "DeltastoreDiskFailed",
            "DeltastoreContentDiskSpaceLow",
            "DeltastoreSiteUnreachable",
        }
        assert (await first.client.send_once("PUT", "/v1/files/game/c", b"c")).status in (503, 504)
        await expect_alerts("SavesRefused", "NodeIsolated")
