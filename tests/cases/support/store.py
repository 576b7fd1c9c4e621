"""Reads and changes objects in the stand-in store, and puts nginx in front of it."""

import http.client
import re
import urllib.parse
import urllib.request
from xml.etree import ElementTree

from harness import STORE_URL, Cluster, send_request, wait_until

PROXY_URL = "http://127.0.0.1:9100"
NGINX_CONFIG = """
daemon off; master_process off; user root; pid {directory}/nginx.pid; error_log {directory}/nginx-error.log;
events {{ worker_connections 4096; }}
http {{
    access_log {directory}/nginx-access.log;
    client_body_temp_path {directory}/nginx-body; proxy_temp_path {directory}/nginx-proxy;
    fastcgi_temp_path {directory}/nginx-other; uwsgi_temp_path {directory}/nginx-other;
    scgi_temp_path {directory}/nginx-other;
    client_max_body_size 0;
    server {{
        listen 127.0.0.1:9100;
        proxy_http_version 1.1; proxy_set_header Host $http_host;
        {directives}
        location / {{ proxy_pass http://127.0.0.1:9000; }}
    }}
}}
"""


def build_store_flags(bucket: str) -> list[str]:
    return ["--store", f"s3://{bucket}", "--store-endpoint", STORE_URL]


def list_keys(bucket: str, substring: str = "") -> list[str]:
    """Return the keys of `bucket` in the stand-in store that contain `substring`."""
    keys: list[str] = []
    while True:
        query = urllib.parse.urlencode({"list-type": 2} | ({"start-after": keys[-1]} if keys else {}))
        with urllib.request.urlopen(f"{STORE_URL}/{bucket}?{query}") as response:
            root = ElementTree.fromstring(response.read())
        page = [element.text for element in root.iter() if element.tag.split("}")[-1] == "Key"]
        if not page:
            return [key for key in keys if substring in key]
        keys += page


def send_object_request(method: str, bucket: str, key: str, body: bytes | None = None) -> bytes:
    request = urllib.request.Request(f"{STORE_URL}/{bucket}/{urllib.parse.quote(key)}", body, method=method)
    with urllib.request.urlopen(request) as response:
        return response.read()


def send_store_request(method: str, path: str) -> tuple[int, str]:
    """Send an S3 request to the stand-in store, which reads the access key id and verifies no signature."""
    connection = http.client.HTTPConnection(STORE_URL.removeprefix("http://"), timeout=30)
    authorization = (
        "AWS4-HMAC-SHA256 Credential=script/20270101/us-east-1/s3/aws4_request, SignedHeaders=host, Signature=0"
    )
    connection.request(method, f"/pagefill{path}", headers={"Authorization": authorization})
    response = connection.getresponse()
    return response.status, response.read().decode(errors="replace")


def list_log_keys(tenant: str) -> list[str]:
    _, listing = send_store_request("GET", "?list-type=2")
    return [key for key in re.findall("<Key>(.*?)</Key>", listing) if f"{tenant}/log/" in key]


def delete_object(key: str) -> None:
    status, response = send_store_request("DELETE", f"/{key}")
    assert status == 204, response


def start_proxy(cluster: Cluster, directives: str) -> None:
    """Start nginx in front of the store with `directives` in its server block, and make it the store endpoint."""
    directory = cluster.directory
    config_path = directory / "nginx.conf"
    config_path.write_text(NGINX_CONFIG.format(directory=directory, directives=directives))
    cluster.start_process("nginx", ["nginx", "-e", directory / "nginx-error.log", "-c", config_path])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/_stats")[0] == 200, "nginx")
    cluster.store_flags = ["--store", "s3://pagefill", "--store-endpoint", PROXY_URL]


def start_maintenance_proxy(cluster: Cluster, has_etag: bool) -> None:
    """Start a proxy that answers a failed upstream request with status 200 and a static HTML page."""
    (cluster.directory / "maintenance.html").write_text("<html><body>Down for maintenance</body></html>\n")
    start_proxy(
        cluster,
        "error_page 502 503 504 =200 /maintenance.html; "
        f"location = /maintenance.html {{ root {cluster.directory}; internal; etag {'on' if has_etag else 'off'}; }}",
    )
