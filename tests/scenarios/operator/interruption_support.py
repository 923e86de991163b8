"""Interrupts `backup restore` at a given step."""

import http.server
import json
import threading


def run_interrupted_restore(cluster, step_count, *arguments, body_bytes_min=0):
    """Runs the restore through a proxy that refuses each step after the first `step_count` with a
    body of at least `body_bytes_min`."""
    counts = {"steps": 0}

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        wbufsize = -1

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if counts["steps"] >= step_count:
                status, reply = 400, {"error": "invalid_request", "message": "interrupted"}
                content_type = "application/json"
            else:
                counts["steps"] += self.path == "/v1/restore" and len(body) >= body_bytes_min
                headers = {
                    name: self.headers[name]
                    for name in self.headers
                    if name.lower() not in ("host", "authorization")
                }
                status, reply = cluster.send_request(self.command, self.path, body, headers=headers)
                content_type = cluster.local.headers.get("Content-Type", "")
            reply = json.dumps(reply).encode() if isinstance(reply, dict) else reply
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_GET = do_POST = do_PUT = forward_request

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        variables = {"DELTASTORE_URL": url, "DELTASTORE_DISCOVER_NODES": "false"}
        result = cluster.run_command(
            "backup", "restore", *arguments, variables=variables, statuses=None
        )
        server.shutdown()
    return result
