"""The CA file, in every form that `deltastore login` accepts."""

import subprocess

import pytest
from cluster import find_binary

from deltastore import Client

UNREADABLE = "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"


@pytest.mark.parametrize(
    ("header", "line_end"),
    [("\ufeff", "\r\n"), ("# Zürich\n", "\n"), ("", "\r"), (UNREADABLE, "\n")],
)
def test_ca_file_of_login_is_trusted(https_cluster, header, line_end, tmp_path, monkeypatch):
    url, token, ca_file = https_cluster.url, https_cluster.token, tmp_path / "ca.pem"
    text = header + https_cluster.ca_file.read_text()
    ca_file.write_bytes(text.replace("\n", line_end).encode())
    monkeypatch.setenv("DELTASTORE_CONFIG_DIR", str(tmp_path))
    for name in ("DELTASTORE_URL", "DELTASTORE_TOKEN", "DELTASTORE_CA_FILE"):
        monkeypatch.delenv(name, raising=False)
    subprocess.run(
        [find_binary(), "login", url, "--token", token, "--ca-file", ca_file], check=True
    )
    for client in (Client(), Client(url, token, ca_file=ca_file)):
        assert client.list_files("empty") == []


def test_file_without_a_certificate_is_refused(tmp_path):
    (tmp_path / "ca.pem").write_text(UNREADABLE)
    with pytest.raises(ValueError, match="no PEM certificate"):
        Client("https://127.0.0.1:1", "token", ca_file=tmp_path / "ca.pem")
