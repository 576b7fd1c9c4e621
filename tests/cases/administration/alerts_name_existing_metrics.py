"""The alert rules and the dashboard are valid PromQL, and a server without any incident has their metrics."""

import json
import re
from pathlib import Path

import promql_parser

from harness import BugFound, Case, Cluster, run_case, send_request, wait_until
from support.cluster import create_tenant

CASES = [Case()]

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"


def check_metrics(cluster: Cluster, is_control: bool) -> str:
    panels = json.loads((DEPLOY_DIRECTORY / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    queries += re.findall(r"expr: (.*)", (DEPLOY_DIRECTORY / "alerts.yml").read_text())
    for query in queries:
        promql_parser.parse(query)

    cluster.start_store("--no-fsync")
    server = cluster.start_servers(3)[0]
    create_tenant(cluster, "app")

    def read_metrics() -> str:
        return send_request("GET", f"{server.url}/metrics")[1]

    wait_until(lambda: "pagefill_slow_server" in read_metrics(), "the first periodic report")
    expected = {name for query in queries for name in re.findall(r"pagefill_\w+", query)}
    if missing := expected - set(re.findall(r"^pagefill_\w+", read_metrics(), re.MULTILINE)):
        raise BugFound(f"/metrics lacks {sorted(missing)}")
    return f"{len(expected)} metrics exist"


run_case(check_metrics)
