# A whole game. Its world is a running hash of every turn and every input, like that of the C example.
#
#   godot --headless                                             plays a match with no server
#   godot --headless -- PASS_JSON INPUTS [TRANSPORT TRUST_PEM]   plays until the matchmaker ends the match
extends Node

var client: IronfieldClient
var world := 0
var inputs_left := 60
var is_local := false


func _ready() -> void:
	var args := OS.get_cmdline_user_args()
	is_local = args.is_empty()
	if is_local:
		client = IronfieldClient.local('{"seats": 1, "turn_hz": 30}', {})
	else:
		var options := {"transport": args[2], "trust_pem": args[3]} if args.size() > 3 else {}
		client = IronfieldClient.join(args[0], options)
		inputs_left = int(args[1])
	if client == null:
		set_process(false)
		get_tree().quit(1)


func _process(_delta: float) -> void:
	var request := client.next_request()
	while request:
		perform(request)
		request = client.next_request()
	var notice := client.next_notice()
	while notice:
		show_notice(notice)
		notice = client.next_notice()


func perform(request: Dictionary) -> void:
	match request.kind:
		"begin":
			world = request.spec.seed
		"restore":
			var state: PackedByteArray = request.state
			state.reverse()
			world = state.decode_s64(0) if state.size() == 8 else 0
			client.restored(state.size() == 8, world)
			print("restored ", request.turn)
		"play":
			step(request.items)
			print("turn ", request.turn)
			send_next_input()
		"hash":
			client.report(request.turn, world)
		"save":
			var state := PackedInt64Array([world]).to_byte_array()
			state.reverse()
			client.save(request.turn, world, state)


func step(items: Array) -> void:
	absorb(0xff)  # The world has a clock, so it changes even in a turn with no input.
	for item in items:
		if item.kind == "input":
			absorb(item.seat)
			for byte in item.payload:
				absorb(byte)


func absorb(byte: int) -> void:
	world = (world ^ byte) * 0x100000001b3


func send_next_input() -> void:
	if inputs_left > 0 and client.send(str(inputs_left).to_ascii_buffer()) >= 0:
		inputs_left -= 1
		if is_local and inputs_left == 0:
			client.finish()


func show_notice(notice: Dictionary) -> void:
	match notice.kind:
		"input_saved":
			print("saved ", notice.seq)
		"input_lost":
			print("lost ", notice.seq)
		"ended":
			print("ended ", String.num_uint64(client.status().final_hash, 16).lpad(16, "0"))
			if is_local:
				print("its replay has ", IronfieldClient.read_replay(client.local_replay()).turns.size(), " turns")
			get_tree().quit()
		"failed":
			printerr(notice.why)
			get_tree().quit(1)
