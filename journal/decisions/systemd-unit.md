# Starting the systemd unit

**Problem.** The unit had passed `systemd-analyze verify` and had never been started, and the manual's kernel settings had
never been applied. The development machine has no systemd as init.

**Method.** A Debian 12 guest from debootstrap (systemd 252, Linux 6.1) under QEMU's software emulation, with a second disk as the
volume. The commands of the manual's step 3 were cut from the page and run unchanged. The second site was one node started by
hand in the same guest, so the network was loopback. It ran twice, before and after the changes below, with three boots each.

| check | result |
|---|---|
| install, `/healthz`, `cluster status --wait`, `token create` | as written |
| saves of 6 B and 20 MB through the unit, read back after each restart and after a reboot | equal |
| `systemctl stop` | `stopping`, `stopped`, status 0, in under a second |
| SIGKILL | restarted by systemd, and ready |
| sandbox | no capabilities, a seccomp filter, `/` read-only, 1,048,576 files, no core file |
| kernel settings | `ss` shows BBR on the unit's sockets, and the settings survive a reboot. Without the sysctl, the node logs its warning and works |
| a port in use | the error is in the journal, and the node is retried every 2 s. `systemctl start` returns 0 |
| a reboot when the volume was mounted by hand, as the manual said | **the node started on the root file system and rebuilt itself there** |

**The fault.** The unit's comment claimed that `RequiresMountsFor` prevents this, but it only orders the unit after mounts that
systemd knows. Nothing was lost, since an empty disk is a supported start, but a real node would fetch terabytes into its root file
system. The unit now has `AssertPathIsMountPoint`, and the manual asks for an entry in `/etc/fstab`. The same reboot now ends with
"Assertion failed".

With a guest to test in, I also added the sandbox options that I would not have risked untested, such as `SystemCallFilter`
and `MemoryDenyWriteExecute`. `systemd-analyze security` went from 3.6 to 1.5.

**Not done.** `Type=notify` would make `systemctl start` report a bad configuration. It needs code in the node for one init
system, so the manual says where to look instead.
