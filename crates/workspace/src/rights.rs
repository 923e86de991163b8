//! The parts of a workspace that the current token may read and write.

use deltastore_client::{Client, Method, Result};
use deltastore_model::api::Identity;
use deltastore_model::fold_path;

use crate::{Selection, Workspace};

pub(super) struct Rights {
    pub user: String,
    pub readable: Selection,
    pub writable: Selection,
}

/// Returns what the granted prefixes `rights` cover below the folded `prefix`.
fn select_granted<'a>(prefix: &str, rights: impl Iterator<Item = &'a String>) -> Selection {
    let convert_right = |right: &String| {
        let directory = format!("{}/", fold_path(right.trim_end_matches('/')));
        match right.is_empty() || prefix.starts_with(&directory) {
            true => Some(String::new()),
            false => Some(directory.strip_prefix(prefix)?.trim_end_matches('/').into()),
        }
    };
    rights.filter_map(convert_right).collect()
}

impl Workspace {
    pub(super) async fn fetch_rights(&self, client: &Client) -> Result<Rights> {
        let Identity { grant, .. } =
            client.call_json(Method::GET, "/v1/whoami", None::<&()>).await?;
        let prefix = fold_path(&self.prefix);
        Ok(Rights {
            readable: select_granted(&prefix, grant.read.iter().chain(&grant.write)),
            writable: select_granted(&prefix, grant.write.iter()),
            user: grant.user,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rights_end_at_a_segment_boundary() {
        let select = |right: &str| select_granted("game/art/", [right.to_owned()].iter());
        assert!(["", "game", "Game/", "game/ART", "game/art/"].iter().all(|r| select(r).is_all()));
        assert!(["ga", "game/a", "game/artwork"].iter().all(|r| !select(r).intersects("work")));
        let hero = select("game/art/Hero/");
        assert!(hero.contains("hero/a") && !hero.contains("heroes/a") && !hero.is_all());
    }
}
