"""What an operator does in a year, and the mistakes made on the way."""
