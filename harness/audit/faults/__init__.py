"""What is done to the cluster while it is under load."""
