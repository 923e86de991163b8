//! An optional second local copy of recently saved content, at the first fallback holder. It is a
//! cache: no acknowledgement depends on it, and ordinary handoff evicts it.

use std::sync::Arc;

use deltastore_model::Name;
use deltastore_runtime::Priority;
use serde::{Deserialize, Serialize};

use super::{ContentName, Transfer};
use crate::node::Node;
use crate::rpc::{Health, Outcome, Request};
use crate::view::View;

#[derive(Serialize, Deserialize)]
pub(crate) struct KeepSecondCopy {
    name: ContentName,
    source: Name,
    transfer: Option<Transfer>,
}

impl Request for KeepSecondCopy {
    type Reply = ();

    fn get_priority(&self) -> Priority {
        Priority::Background
    }

    fn get_work_bytes(&self) -> u64 {
        self.name.content.size
    }

    async fn serve(self, node: &Arc<Node>, _: &Arc<View>) -> Outcome<()> {
        node.begin_acknowledgement()?;
        node.obtain_content(self.name, Some(&self.source), self.transfer).await?;
        node.content.handoff.schedule_eviction(self.name.key);
        Ok(())
    }
}

impl Node {
    /// Offers a content that this node has just acknowledged to its first fallback holder.
    pub(crate) fn send_second_copy(
        self: &Arc<Self>,
        view: &Arc<View>,
        name: ContentName,
        transfer: Option<&Transfer>,
    ) {
        if self.settings.second_copy_retention_s == 0 {
            return;
        }
        if let [owner, fallback, ..] = &view.get_holders(view.get_site(), name.key)[..]
            && owner.is_self
            && fallback.get_health() == Health::Healthy
        {
            // A published payload may be released before the fallback holder has pulled it.
            let transfer =
                transfer.filter(|transfer| transfer.payload.get_inline_bytes() > 0).cloned();
            let call = self.call_peer(
                view,
                fallback,
                KeepSecondCopy { name, source: self.name.clone(), transfer },
            );
            self.spawn_task(async move { drop(call.await) });
        }
    }
}
