//! Random chains of renames among names that differ in case. Each command that reverses or repeats them must
//! give every file and directory the name that it had in that tree.

use deltastore_workspace::commands::{self, SyncOptions};
use deltastore_workspace::{PickPolicy, Selection};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::ancestry::save_all;
use crate::faults::Fault;
use crate::user::User;
use crate::{Model, PREFIXES, create_model};

const SEED_COUNT: u64 = 300;
const FILE_NAMES: [&str; 6] = ["a", "A", "b", "B", "c", "C"];
const DIRECTORY_NAMES: [&str; 4] = ["art", "Art", "maps", "Maps"];

/// Returns a model whose main line and release branch have one tree.
async fn create_branches(seed: u64) -> Model {
    let mut model = create_model(2);
    model.random = StdRng::seed_from_u64(seed);
    for index in [0, 2] {
        let user = model.users[index].clone();
        for path in ["a", "B", "art/a", "art/B", "Maps/c"] {
            user.files.write_file(path, format!("{path}\n"));
        }
        save_all(&mut model, &user).await;
    }
    model
}

/// Renames or removes up to four files or directories. A refused command changes nothing.
async fn rename_files(model: &mut Model, user: &User) {
    for _ in 0..model.random.random_range(1..=4) {
        let path = model.choose_item(&Vec::from_iter(user.files.read_contents().into_keys()));
        let (name, directory) =
            (model.choose_item(&FILE_NAMES), model.choose_item(&DIRECTORY_NAMES));
        let (source, destination) = match (model.random.random_range(0..7), path.split_once('/')) {
            (0, _) => (&*path, None),
            (1..3, Some((source, _))) => (source, Some(directory.into())),
            (1..5, _) => (&*path, Some(name.into())),
            _ => (&*path, Some(format!("{directory}/{name}"))),
        };
        model.steps.push(format!("source={source} destination={destination:?}"));
        user.run_command(Fault::None, async |workspace, depot| match &destination {
            Some(destination) => {
                commands::move_path(workspace, Some(depot), source, destination).await
            }
            None => commands::remove_paths(workspace, Some(depot), &[source.into()], false).await,
        })
        .await;
    }
}

#[tokio::test]
async fn revert_gives_every_name_its_saved_case() {
    for seed in 0..SEED_COUNT {
        let mut model = create_branches(seed).await;
        let ann = model.users[0].clone();
        let expected = ann.files.read_contents();
        rename_files(&mut model, &ann).await;
        let revert = ann.run_command(Fault::None, async |workspace, depot| {
            commands::revert_files(workspace, depot, &Selection::select_all()).await
        });
        revert.await.unwrap().unwrap();
        assert_eq!(ann.files.read_contents(), expected, "seed={seed}");
        assert!(ann.get_status().files.is_empty(), "seed={seed}");
    }
}

/// Saves two random changes. Picks them in the release branch, or undoes them in reverse order.
async fn check_changes(seed: u64, is_undo: bool) {
    let mut model = create_branches(seed).await;
    let (ann, mut steps) = (model.users[0].clone(), Vec::new());
    while steps.len() < 2 && ann.files.read_contents().len() > 3 {
        let before = ann.files.read_contents();
        rename_files(&mut model, &ann).await;
        let after = ann.files.read_contents();
        save_all(&mut model, &ann).await;
        let number = model.store.borrow().get_last_number();
        steps.extend((before != after).then_some((number, if is_undo { before } else { after })));
    }
    let (user, observer) = match is_undo {
        true => (ann, model.users[1].clone()),
        false => (model.users[2].clone(), User::new("dee", PREFIXES[1], &model.store)),
    };
    if is_undo {
        steps.reverse();
    }
    for (number, expected) in steps {
        let (change, policy) = (number.into(), PickPolicy::Report);
        let command = user.run_command(Fault::None, async |workspace, depot| match is_undo {
            true => commands::undo_change(workspace, depot, change, policy).await,
            false => {
                commands::pick_change(workspace, depot, PREFIXES[0], change, policy, false).await
            }
        });
        command.await.unwrap().unwrap();
        assert_eq!(user.files.read_contents(), expected, "seed={seed} number={number}");
        save_all(&mut model, &user).await;
        model.sync_files(&observer, SyncOptions::default()).await;
        assert_eq!(observer.files.read_contents(), expected, "seed={seed} number={number}");
    }
}

#[tokio::test]
async fn undo_gives_every_name_its_former_case() {
    for seed in 0..SEED_COUNT {
        check_changes(seed, true).await;
    }
}

#[tokio::test]
async fn cherry_pick_gives_every_name_the_case_of_its_version() {
    for seed in 0..SEED_COUNT {
        check_changes(seed, false).await;
    }
}
