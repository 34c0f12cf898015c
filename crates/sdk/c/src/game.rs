//! A game made of C functions, as the SDK's [`Game`].

use crate::buffer::IronfieldBuffer;
use crate::pointers::read_text;
use crate::request::{FlatItems, IronfieldRequest};
use crate::spec::IronfieldSpec;
use ironfield_client::Game;
use ironfield_client::protocol::turn::Turn;
use ironfield_client::protocol::{MatchSpec, StateHash};
use std::cell::{Cell, RefCell};
use std::ffi::{c_char, c_void};
use std::rc::Rc;

/// A deterministic game, for `ironfield_check_determinism` and `ironfield_adjudicate`. Playing a match does not need one.
///
/// A world is any pointer of yours but null. Several exist at once, so they must share nothing that changes. No
/// function may throw an exception, or use the replay.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct IronfieldGame {
    /// Anything that `begin` and `load` need, such as the game's assets.
    pub context: *mut c_void,
    /// The name of this build of the game, or null. A ruling on a match that names a build needs the same name.
    pub build: *const c_char,
    /// Creates a world from the match's seed and setup. Returns null if it cannot.
    pub begin: Option<
        unsafe extern "C" fn(context: *mut c_void, spec: *const IronfieldSpec) -> *mut c_void,
    >,
    /// Advances the world by the turn of a `PLAY` request.
    pub step: Option<unsafe extern "C" fn(world: *mut c_void, turn: *const IronfieldRequest)>,
    /// Returns the world's hash.
    pub hash: Option<unsafe extern "C" fn(world: *mut c_void) -> u64>,
    /// Serialises the world with `ironfield_write`. Equal worlds must give equal bytes.
    pub save: Option<unsafe extern "C" fn(world: *mut c_void, state: *mut IronfieldBuffer)>,
    /// Deserialises a world. Returns null if `save` did not write these bytes. A ruling does not need this.
    pub load: Option<
        unsafe extern "C" fn(context: *mut c_void, state: *const u8, len: usize) -> *mut c_void,
    >,
    /// Returns whether the game is decided, and if so writes what players give to `ironfield_finish_with`. Only a
    /// ruling needs this.
    pub outcome:
        Option<unsafe extern "C" fn(world: *mut c_void, outcome: *mut IronfieldBuffer) -> bool>,
    /// Frees a world. It may be null.
    pub destroy: Option<unsafe extern "C" fn(world: *mut c_void)>,
}

/// A world that C has handed over.
pub(crate) struct Owned {
    pub pointer: *mut c_void,
    pub destroy: Option<unsafe extern "C" fn(*mut c_void)>,
}

// SAFETY: it moves to another thread only if the game moves its client there.
unsafe impl Send for Owned {}

impl Owned {
    pub fn get(&self) -> *mut c_void {
        self.pointer
    }
}

impl Drop for Owned {
    fn drop(&mut self) {
        // SAFETY: the game made this world, and gave this function for freeing it.
        self.destroy.inspect(|destroy| unsafe { destroy(self.pointer) });
    }
}

/// One check or ruling.
struct Run {
    game: IronfieldGame,
    build: Option<&'static str>,
    spec: MatchSpec,
    has_failed: Cell<bool>,
}

thread_local! {
    /// The functions of [`Game`] that make a world have no argument that could carry this.
    static RUN: RefCell<Option<Rc<Run>>> = const { RefCell::new(None) };
}

/// Does `work`, in which every [`World`] is one of `game`.
///
/// # Safety
/// The game's functions do what [`IronfieldGame`] says.
pub(crate) unsafe fn with_game<T>(
    game: &IronfieldGame,
    spec: &MatchSpec,
    work: impl FnOnce() -> T,
) -> Result<T, String> {
    if game.begin.is_none() || game.step.is_none() || game.hash.is_none() || game.save.is_none() {
        return Err("the game needs `begin`, `step`, `hash` and `save`".into());
    }
    // SAFETY: as the caller promises.
    let build = unsafe { read_text(game.build) }.map(crate::pointers::intern);
    let run = Rc::new(Run { game: *game, build, spec: spec.clone(), has_failed: Cell::new(false) });
    let outer = RUN.replace(Some(run.clone()));
    let done = work();
    RUN.set(outer);
    if run.has_failed.get() { Err("the game's `begin` made no world".into()) } else { Ok(done) }
}

pub(crate) struct World {
    /// It is `None` if `begin` failed. Such a world does nothing, and its run has no result.
    owned: Option<Owned>,
    run: Rc<Run>,
    items: FlatItems,
}

impl World {
    fn new(make: impl FnOnce(&IronfieldGame) -> Option<*mut c_void>) -> World {
        let run = RUN.with_borrow(Clone::clone).expect("worlds are made only inside `with_game`");
        let made = make(&run.game).filter(|pointer| !pointer.is_null());
        let owned = made.map(|pointer| Owned { pointer, destroy: run.game.destroy });
        World { owned, run, items: FlatItems::default() }
    }

    fn pointer(&self) -> Option<*mut c_void> {
        self.owned.as_ref().map(Owned::get)
    }

    pub fn outcome(&self) -> Option<Vec<u8>> {
        let (outcome, world) = self.run.game.outcome.zip(self.pointer())?;
        // SAFETY: as the caller of `with_game` promises.
        let (bytes, is_decided) = IronfieldBuffer::fill(|to| unsafe { outcome(world, to) });
        is_decided.then_some(bytes)
    }
}

impl Game for World {
    fn build() -> Option<&'static str> {
        RUN.with_borrow(|run| run.as_ref()?.build)
    }

    fn begin(spec: &MatchSpec) -> World {
        // SAFETY: as the caller of `with_game` promises.
        let world = World::new(|game| Some(unsafe { game.begin?(game.context, &spec.into()) }));
        world.run.has_failed.update(|before| before || world.owned.is_none());
        world
    }

    fn step(&mut self, turn: &Turn) {
        let Some((step, world)) = self.run.game.step.zip(self.pointer()) else { return };
        // SAFETY: as the caller of `with_game` promises.
        unsafe { step(world, &self.items.play(&self.run.spec, turn)) }
    }

    fn hash(&self) -> StateHash {
        let Some((hash, world)) = self.run.game.hash.zip(self.pointer()) else { return 0.into() };
        // SAFETY: as the caller of `with_game` promises.
        unsafe { hash(world) }.into()
    }

    fn save(&self) -> Vec<u8> {
        let Some((save, world)) = self.run.game.save.zip(self.pointer()) else { return Vec::new() };
        // SAFETY: as the caller of `with_game` promises.
        IronfieldBuffer::fill(|state| unsafe { save(world, state) }).0
    }

    fn load(state: &[u8]) -> Option<World> {
        let (bytes, len) = (state.as_ptr(), state.len());
        // SAFETY: as the caller of `with_game` promises.
        let world = World::new(|game| Some(unsafe { game.load?(game.context, bytes, len) }));
        world.owned.is_some().then_some(world)
    }
}
