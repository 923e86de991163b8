//! Carries the steps of a coordinated upgrade to every node.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use deltastore_model::api::{BinaryReport, NodeBinaries};
use deltastore_model::{ContentHash, Error, Name, Result};
use derive_new::new;
use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};

use crate::rpc::{Failure, Outcome, Request, Rpc, View};

/// The process that runs a node.
pub trait NodeProcess: Send + Sync {
    fn describe_binaries(&self) -> BoxFuture<'_, Result<NodeBinaries>>;

    /// Starts to replace the process by the installed binary, unless it already runs `hash`.
    fn restart_into(&self, hash: ContentHash) -> BoxFuture<'_, Result<()>>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeBinaries;

impl Request for DescribeBinaries {
    type Handler = UpgradeRelay;
    type Reply = NodeBinaries;
    const IS_HISTORY_NEUTRAL: bool = true;

    /// Both binaries may have to be read from a disk.
    fn get_work_bytes(&self) -> u64 {
        8 << 20
    }

    async fn serve(self, relay: &Arc<UpgradeRelay>, _: &Arc<View>) -> Outcome<NodeBinaries> {
        Ok(relay.get_process()?.describe_binaries().await?)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RestartInto(ContentHash);

impl Request for RestartInto {
    type Handler = UpgradeRelay;
    type Reply = ();
    const IS_HISTORY_NEUTRAL: bool = true;

    async fn serve(self, relay: &Arc<UpgradeRelay>, _: &Arc<View>) -> Outcome<()> {
        Ok(relay.get_process()?.restart_into(self.0).await?)
    }
}

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct UpgradeRelay {
    rpc: Arc<Rpc>,
    #[new(default)]
    process: OnceLock<Arc<dyn NodeProcess>>,
}

impl UpgradeRelay {
    pub fn set_process(&self, process: Arc<dyn NodeProcess>) {
        assert!(self.process.set(process).is_ok(), "the process is set once");
    }

    fn get_process(&self) -> Outcome<&Arc<dyn NodeProcess>> {
        self.process.get().ok_or(Failure::NotReady)
    }

    /// Returns the binaries of every node in the layout, or why it did not report them.
    pub async fn list_binaries(&self) -> Vec<BinaryReport> {
        let view = self.rpc.get_view();
        let mut calls = Vec::new();
        for peer in view.get_all_peers() {
            let call = self.rpc.call_peer(&view, &peer, DescribeBinaries);
            calls.push(async move {
                let result = call.await;
                let failure = result.clone().err().map(|failure| Error::from(failure).into());
                BinaryReport { name: peer.name.clone(), binaries: result.ok(), failure }
            });
        }
        join_all(calls).await
    }

    /// Tells each node in `hashes` to restart. A node may stop before it has replied, so only
    /// `list_binaries` shows the outcome.
    pub async fn restart_nodes(&self, hashes: &BTreeMap<Name, ContentHash>) {
        let view = self.rpc.get_view();
        let mut calls = Vec::new();
        for peer in view.get_all_peers() {
            let request = hashes.get(&peer.name).copied().map(RestartInto);
            calls.extend(request.map(|request| self.rpc.call_peer(&view, &peer, request)));
        }
        join_all(calls).await;
    }
}
