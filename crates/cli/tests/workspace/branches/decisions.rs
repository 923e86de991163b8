//! A decision about a file's path, mode or content leaves the other two as they have merged.

use super::merges::{TEXT, start_branches};
use crate::user::{User, list_fields};

fn save_all(users: &[&User]) {
    users.iter().for_each(|user| _ = user.run_json(&["save", "-m", "all", "--trust-parents"], 0));
}

#[test]
fn keeping_our_name_keeps_the_edit_of_the_source() {
    for (our_path, is_blocked) in [("ours", false), ("text", true)] {
        let (_cluster, main, dash) = start_branches();
        main.run_json(&["mv", "text", "theirs"], 0);
        main.write_file("theirs", TEXT.replace('1', "main"));
        match is_blocked {
            true => dash.write_file("theirs", "another file"),
            false => _ = dash.run_json(&["mv", "text", our_path], 0),
        }
        dash.write_file(our_path, TEXT.replace('5', "dash"));
        save_all(&[&main, &dash]);
        dash.run_json(&["merge", "game/main"], 3);
        dash.run_json(&["resolve", our_path, "--take", "ours"], 0);
        save_all(&[&dash]);
        assert_eq!(dash.read_text(our_path), "main\n2\n3\n4\ndash\n");
    }
}

#[test]
fn a_source_with_a_file_at_the_path_of_a_directory_is_refused() {
    let (cluster, main, dash) = start_branches();
    let colleague = super::merges::clone_branch(&cluster, "game/main");
    main.save_file("x", "file", 0);
    colleague.write_file("x/y", "below");
    colleague.run_json(&["save", "-m", "directory"], 3);
    let output = dash.run_text(&["merge", "game/main", "--on-conflict", "take"], 3);
    assert!(output.contains("both a file and a directory"), "{output}");
}

#[test]
fn a_deletion_conflicts_with_a_rewrite_of_a_file_that_both_have_added() {
    let (_cluster, main, dash) = start_branches();
    [&main, &dash].iter().for_each(|user| _ = user.save_file("added", "cheats=1\n", 0));
    dash.run_json(&["merge", "game/main"], 0);
    main.run_json(&["rm", "added"], 0);
    save_all(&[&dash, &main]);
    dash.write_file("added", "cheats=2\n");
    save_all(&[&dash]);
    let report = dash.run_json(&["merge", "game/main"], 3);
    assert_eq!(list_fields(&report["conflicts"], "path"), ["added"]);
}

#[cfg(unix)]
#[test]
fn the_executable_bit_of_either_side_survives_a_decision_about_the_content() {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    for (executable_index, side) in [(0, "ours"), (1, "theirs")] {
        let (_cluster, main, dash) = start_branches();
        main.write_file("script", "make\n");
        dash.write_file("script", "");
        for (user, name) in [(&main, "main"), (&dash, "dash")] {
            user.write_file("text", TEXT.replace('3', name));
        }
        let executable_text = [&main, &dash][executable_index].root.join("text");
        for path in [executable_text, main.root.join("script")] {
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        save_all(&[&main, &dash]);
        dash.run_json(&["merge", "game/main"], 3);
        dash.run_json(&["resolve", "text", "--take", side], 0);
        save_all(&[&dash]);
        assert_eq!(dash.read_text("text"), TEXT.replace('3', ["dash", "main"][executable_index]));
        for path in ["text", "script"] {
            let mode = dash.root.join(path).metadata().unwrap().permissions().mode();
            assert_ne!(mode & 0o100, 0, "path={path} side={side}");
        }
    }
}

#[cfg(unix)]
#[test]
fn the_merge_tool_gets_the_saved_sides() {
    let (_cluster, main, dash) = start_branches();
    let sides = ["Credits\n=======\nend", "Studio\n======\nours", "Thanks\n======\ntheirs"];
    main.save_file("text", sides[0], 0);
    dash.run_json(&["merge", "game/main"], 0);
    save_all(&[&dash]);
    dash.save_file("text", sides[1], 0);
    main.save_file("text", sides[2], 0);
    dash.run_json(&["merge", "game/main"], 3);
    dash.run_json(
        &["resolve", "text", "--tool", r#"cat "$BASE" "$LOCAL" "$REMOTE" >"$MERGED""#],
        0,
    );
    assert_eq!(dash.read_text("text"), sides.concat());
}
