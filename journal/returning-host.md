# A returning host catches up without delaying anybody
