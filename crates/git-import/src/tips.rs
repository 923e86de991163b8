//! The sequence of the tips that runs have begun to import to a prefix. A run keeps the earlier tips
//! on its main chain, so it saves the same changes as a run that is still importing one of them.

use deltastore_client::{Client, Result};
use futures::future::try_join_all;

/// The most runs that may overlap.
const TIP_COUNT_MAX: u64 = 32;

/// Appends `tip` to the sequence unless that has it, and returns the latest tips.
pub(super) async fn register_tip(client: &Client, prefix: &str, tip: &str) -> Result<Vec<String>> {
    let claim_tip = async |index: u64, value: Option<&str>| {
        client.claim_value(prefix, &format!("import-{index}"), value).await
    };
    let (mut tip_count, mut stride) = (0, 1);
    while stride > 0 {
        (tip_count, stride) = match claim_tip(tip_count + stride - 1, None).await? {
            Some(_) => (tip_count + stride, stride * 2),
            None => (tip_count, stride / 2),
        };
    }
    let indexes = tip_count.saturating_sub(TIP_COUNT_MAX)..tip_count;
    let tips = try_join_all(indexes.map(|index| claim_tip(index, None))).await?;
    let mut tips = Vec::from_iter(tips.into_iter().flatten());
    while tips.iter().all(|other| other != tip) {
        tips.extend(claim_tip(tip_count, Some(tip)).await?);
        tip_count += 1;
    }
    Ok(tips)
}
