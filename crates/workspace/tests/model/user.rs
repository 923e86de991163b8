//! One user's workspace. Each command opens it anew, as a process does.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use deltastore_client::Result;
use deltastore_workspace::{Depot, Selection, StatusReport, Workspace, commands};

use crate::cluster::{MemoryCluster, Store};
use crate::faults::Fault;
use crate::files::MemoryFiles;

#[derive(Clone)]
pub struct User {
    pub name: &'static str,
    pub prefix: &'static str,
    pub files: Arc<MemoryFiles>,
    store: Rc<RefCell<Store>>,
}

impl User {
    pub fn new(name: &'static str, prefix: &'static str, store: &Rc<RefCell<Store>>) -> Self {
        let files = Arc::new(MemoryFiles::new(name));
        Workspace::create_with(files.clone(), files.clone(), prefix).unwrap();
        Self { name, prefix, files, store: store.clone() }
    }

    fn open_workspace(&self) -> Result<Workspace> {
        Workspace::open_with(self.files.clone(), self.files.clone())
    }

    /// Returns `None` if `fault` killed the command.
    pub async fn run_command<T>(
        &self,
        fault: Fault,
        command: impl AsyncFnOnce(&mut Workspace, &Depot<'_>) -> Result<T>,
    ) -> Option<Result<T>> {
        *self.files.injector.0.lock() = fault;
        let run = async {
            let (mut workspace, cluster) = (
                self.open_workspace()?,
                MemoryCluster { store: &self.store, user: self.name, files: &self.files },
            );
            let depot = workspace.open_depot(&cluster);
            command(&mut workspace, &depot).await
        };
        let result = run.await;
        (std::mem::take(&mut *self.files.injector.0.lock()) != Fault::Killed).then_some(result)
    }

    pub fn get_status(&self) -> StatusReport {
        commands::get_status(&mut self.open_workspace().unwrap(), &Selection::select_all()).unwrap()
    }
}
